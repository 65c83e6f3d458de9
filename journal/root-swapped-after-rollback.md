# A field stayed with the root after a swap

**Found by** a model acting as tester, on real processes.

**Symptom.** After a rollback, the old module swaps the root's value with another object of the root's kind. The added field stays with the root, so another owner gets it. The rollback does not warn.

**Cause.** The check exempts the root's record although other objects have its kind, and that branch omits the warning `kept in place`.

**Open.** The reproduction `state/root_swapped_after_rollback` is an expected failure.
