# The client's quota rolled back saved calls

**Found by** a model acting as tester, on real processes. The manual admitted it.

**Symptom.** A client with `client_quota_mib=1` exited after 41 acknowledgements. 29 of those calls were rolled back, the last one ran, and nothing listed them.

**Cause.** To keep large outcomes from filling a disk, a first delivery in the session's shard was rolled back if its client was above the quota. That is a refusal after the acknowledgement.

**Fix.** The rollback is deleted. Such an outcome is stored and throttled as one from another shard already was. Reserving space at the acknowledgement was rejected: a result can have 1 MiB, so a
quota would admit few pending calls.

**Tests.** `saved_calls_in_the_sessions_shard_are_delivered_above_the_quota` replaces two tests that asserted the rollback in the same scenario, and was not run against the deleted code. `every_committed_call_can_be_fetched_and_its_outcomes_fill_no_disk` no longer permits a rejection,
and keeps its bound on the disk.

**Cost.** Calls that are already saved can take a client past its quota, up to the fullest replica's available space, and from there by about one outcome a second for each component.

## Regression: a full disk

`known/outcomes_fill_small_disk --default-quota` showed that one outcome a second is no bound: a node exited with a full disk. Where the rollback was, the call now waits at the head of its lane, as at the storage quota,
while its client's usage exceeds the fullest replica's available space. A discard, the session's end or more space ends the wait, and `list --problems` shows it.

Test: `saved_calls_wait_while_their_outcomes_could_fill_a_disk`, which was not run without the fix. Outcomes from another shard or a later delivery are still only slowed.
The cost: a client that discards nothing until all of its calls have settled waits until there is space.
