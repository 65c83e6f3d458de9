# A call runs after the refusal of a released target

**Found by** a model acting as tester, on real processes without faults, under default settings.

**Symptom.** A Python session pipelined a call to an object that it had released, and one to the root of the same component. The first was refused and the second ran,
although [the manual](../../docs/overload.md#waiting-or-shedding) makes the component one target. With a released argument, the second fails with `PredecessorRefused`.

**Cause.** `record_gap` stores no row for a name that the session lacks, which [bounds the number of rows](../design/chains-of-calls.md#cost).

**Open.** No fix was attempted. The row could be stored if the session holds another name of that order group, which keeps the bound.

**Test.** `known/call_runs_after_refusal_of_released_target`, an expected failure.
