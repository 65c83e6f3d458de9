# A costly error suspends its watcher

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A callee failed with an error of 300 KB that takes over 32 MiB when decoded. Its watcher called `get_error`, and was suspended.

**Cause.** The fix for [costly results](costly-result-suspends.md) covers `decode_outcome`, but not `Rejection::get_error`.

**Fix.** [Only marked entry points suspend](../design/must-complete.md).

**Test.** `known/costly_error_suspends_watcher`.
