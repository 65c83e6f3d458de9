# The next open of a key fenced Python's deferred discards

**Found by** a model acting as tester, on real processes.

**Symptom.** Each `with` block of a keyed session ended with one command pending. Even the results that had been read stayed, and the quota filled.

**Cause.** Since `fa81e63f` such a block [deferred every discard](python-keyed-session-exit.md), and the next takeover fenced them.

**Fix.** The block discards the answered results as it ends. The client discards the others [when they arrive](python-reopen-discards-pending-result.md).

**Test.** `connectors/python_pending_results_leak`, also with `--monitor`.

**Cost.** If another client takes over, the results of pending calls stay until the session ends, as those of any fenced process do.
