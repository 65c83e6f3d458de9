# A slow second cost callers 3 to 5 s

**Found by** a model acting as tester. One market used half of a worker, and its node ran at a tenth of its speed for 1.2 s. The slowest call took 3.4 to 4.2 s, and the client made six of seven refusals.
A complete stop of 1.5 s was refused too, and cost 4.2 to 5.4 s, although the manual promised to queue it.

**Causes.** A queue that grew because its machine was slow, or because an earlier queue drained into it, counted as overloaded. A client's window was then cut to about one call, and grew only with time, from the last refusal on.

**Fix.** [Shards and clients recognize a stall, and windows recover on prompt answers](../design/stalls-and-overloads.md). That entry has the failed attempts and the cost.

| The tester's script | Slowest call in the median step | Steps with a refusal |
|---|---|---|
| First version, release build: slow for 1.2 s; stopped for 1.5 s | 1.7 and 1.8 s; 1.9 s | 4 of 13; 1 of 4 |
| With pauses recognized, debug build at 4,000 messages/s: slow for 1.2 s | 1.8 s | 0 of 4 |

**Tests.** `crates/kernel/tests/kernel/admission/recovery.rs` replaces the script. With the new rules switched off, eight cases of `backlog_is_queued`, `backlog_that_waits_in_the_client_is_queued` and
`client_refuses_no_call_300_ms_after_the_last_refusal_by_its_shard` failed. The slow gateway's case, and the unit tests of the detector and of both clients' windows, were not run without the fix.
Two further tests bound how late a lasting slowdown, and an overload that follows a stall, are refused.
