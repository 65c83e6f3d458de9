# A pipelined call can run after an earlier one was refused

Found by a model that read the manual, and reproduced on real processes. The fix below covered only Python calls to an overloaded target, and is [replaced](../design/chains-of-calls.md).

**Symptom.** Under overload, about 30 of a default session's pipelined calls were refused, and over 100 later ones ran. The accepted calls kept their order, and each refusal reached its `Pending`.

**Cause.** A shard refuses a sample of the overdue calls. The calls behind one are already on their way.

**Fix.** `start_call` sets `target_overload`. For the cause `target_queue` the shard then asks for a resend, which consumes no number, so the calls behind it wait. The refusal cuts the client's window,
and `start_call` itself refuses the excess. The resend is admitted whatever its delay, because other senders could otherwise keep it out for ever. Blocking methods are refused as before: their caller sees that before its next call.

The first version cut the window by only a quarter, and left 0.7 s of calls queued where there had been 0.1 s. The cut is now proportional to the delay that the shard reports.
In the reproduction, 7 to 12 calls are then pending once the first burst has drained, as before the fix (two runs, and one before).

**Cost.** One protocol field. Calls that were started before the window was cut wait instead of being refused, and each such session can keep one call in an overloaded queue.

| Other option | Result |
|---|---|
| The shard makes numbered calls wait, and only the client refuses, when a call is made | Tried in the Python client. The reproduction passed, in one run. But a call to a full queue then hangs instead of being refused: `test_excess_calls_are_refused_and_only_the_others_run_in_order` timed out after 120 s. It cannot help Rust either, where every refusal arrives through a `Pending`. |
| Refuse the calls already submitted behind a refused one | Reasoned only. Those in flight may have been admitted, so the shard would have to do it, and each sampled refusal would discard a whole window. A call that is made just afterwards still runs, unless the target stays blocked until the application reads the refusal. Then one unread `Pending` would stop the session's other users, such as all HTTP callers of a token. |
| Python resends the refused call until the application waits for it, and only then reports the refusal | Reasoned only. The calls behind it have been sent and can still be admitted, so the gap returns when the application waits, and until then a blocking call to that target hangs. |

**Why the rest stayed.** A full queue, a downstream queue or a full disk may never drain, and a call that waited for one would hold the calls to the target's other methods.
Blocking the target until the application reads the refusal would hang a program that retries `start_call` and reads its results at the end. In Rust even the client's own refusal arrives through a `Pending`.
Pipelining never makes a call depend on its predecessor's success: a later call also runs after an earlier one has trapped or failed. A refusal is one more such outcome, and is
reported like them. With `sheds_load` off, a shard's refusal for overload is not final: the client resends the call, and later numbered calls to that target wait for it.
So overload leaves no gap among them. An invalid call, such as one beyond the client's quota, is still refused for good while later ones can run, and keyed calls are outside that order.

**Tests.** `known/session_calls_out_of_order` and `known/full_queue_leaves_gap`.
