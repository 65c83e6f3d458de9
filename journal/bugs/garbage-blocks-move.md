# A component that kept dropping collections could not move

**Found by** a model acting as tester, on real processes.

**Symptom.** In a saturated shard, each move aborted after 10 s, "waiting for the deletion of a collection".

**Cause.** The preparation waited for a moment without such garbage while the component ran, and garbage gets a twentieth of the thread.

**Fix.** Garbage is foreground work while a move waits for it. After 5 s the component is stopped all the same, and the rest is deleted within its pause, or the move aborts.

**Test.** `limits/garbage_blocks_move`, which failed on 0.4. A kernel test with a saturated shard passed with the fix disabled too, and was dropped.

**Cost.** Such a component can be paused in vain, for at most its `--max-pause` or 5 s.
