# A costly error suspends its watcher

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A callee failed with an error of 300 KB that takes over 32 MiB when decoded. Its watcher called `get_error`, and was suspended.

**Cause.** The fix for [costly results](costly-result-suspends.md) covers `decode_outcome`, but not `Rejection::get_error`.

**Open** for a marked handler; [no other suspends](../design/must-complete.md). `get_error` runs in the body, on any stored rejection, so the flag of [decoding](../design/decoding-budget.md)
would also blame a sender for what the handler itself has used, and replace an unrelated outcome.

**Test.** `known/costly_error_suspends_watcher`.
