# Closing a Python client hung in a forked child

**Found by** a model acting as tester.

**Symptom.** A child that closed the inherited client, or left the parent's `with` block by `sys.exit`, never ended.

**Cause.** The [earlier fix for `fork`](python-fork.md) guarded only submissions. `close` waited without a timeout for the driver's thread, which the child lacks.

**Fix.** In another process, `close` returns at once. Raising `ClientClosedError`, as a call does, would replace the child's exit status when it leaves a `with` block.

**Test.** `test_close_in_another_process_does_not_wait_for_the_driver`, which failed without the fix.

**Cost.** None.
