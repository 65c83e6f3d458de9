# A call runs after the refusal of a released target

**Found by** a model acting as tester, on real processes without faults, under default settings.

**Symptom.** A Python session pipelined a call to an object that it had released, and one to the root of the same component. The first was refused and the second ran,
although [the manual](../../docs/overload.md#waiting-or-shedding) makes the component one target. With a released argument, the second fails with `PredecessorRefused`.

**Cause.** `record_gap` stores no row for a name that the session lacks, which [bounds the number of rows](../design/chains-of-calls.md#cost).

**Fix.** Every refusal stores its gap, and the rows of names that the session lacks count toward the client's quota. Above the quota a session still gets 1,024 of them. Beyond that
such a message waits, because a refusal that cannot be stored must not be final.

| Option that lost | Why |
|---|---|
| Store the row if the session holds another name of that order group | Names are sorted by a hash, so that needs a scan of the session's table. The other name can also arrive later. |
| Hash such names into 1,024 rows | A hundred pipelined calls would almost surely collide. |
| One row for the whole session | It would refuse the calls to every other component too. |

**Tests.** `known/call_runs_after_refusal_of_released_target`, and `gaps_of_unknown_targets_are_bounded_above_the_quota` in the kernel.
