# A handler that was redelivered under release 0.2 vanished at its termination

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A failed handler was redelivered to a suspended component, the nodes were upgraded, and the component was terminated. No dead letter remained.

**Cause.** The same mistake as in [a leg sent under 0.2](leg-sent-under-release-0-2.md): no conversion filled `failed_watchers`.

**Fix.** Release 0.2 stored no mark of a redelivery. The conversion therefore marks every queued notification of a component from which a dead letter
was ever removed.

**Cost.** If such a component terminates before it runs them, the notifications that had not failed become dead letters too.

**Test.** The reproduction `known/redelivery_of_release_0_2_is_dropped`.
