# A pipelined call can run after an earlier one was refused

Found by a model that read the manual, and reproduced on real processes. **Not fixed.**

**Symptom.** Under overload, about 30 of a default session's pipelined calls were refused, and over 100 later ones ran. The accepted calls kept their order, and each refusal reached its `Pending`.

**Cause.** A shard refuses a sample of the overdue calls. The calls behind one are already on their way.

| Option | Result |
|---|---|
| The shard makes numbered calls wait, and only the client refuses, when a call is made | Tried in the Python client. The reproduction passed, in one run. But a call to a full queue then hangs instead of being refused: `test_excess_calls_are_refused_and_only_the_others_run_in_order` timed out after 120 s. It cannot help Rust either, where every refusal arrives through a `Pending`. |
| Refuse the calls already submitted behind a refused one | Reasoned only. Those in flight may have been admitted, so the shard would have to do it, and each sampled refusal would discard a whole window. A call that is made just afterwards still runs, unless the target stays blocked until the application reads the refusal. Then one unread `Pending` would stop the session's other users, such as all HTTP callers of a token. |

**Why it stays.** Pipelining never makes a call depend on its predecessor's success: a later call also runs after an earlier one has trapped or failed. A refusal is one more such outcome, and is
reported like them. With `sheds_load` off, a shard's refusal for overload is not final: the client resends the call, and later numbered calls to that target wait for it.
So overload leaves no gap among them. An invalid call, such as one beyond the client's quota, is still refused for good while later ones can run, and keyed calls are outside that order.

**Test.** `known/session_calls_out_of_order` is expected to fail.
