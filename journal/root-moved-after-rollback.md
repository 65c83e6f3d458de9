# A field stayed with the root after its value moved

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** After a rollback past `hold`, the old module moved Bob's root value to a new object and stored Ann's in the root. Ann then had Bob's hold.

**Cause.** The [exemption of the root](root-kind-rollback.md) counts the objects of its kind only at the rollback, and the delivery that moves the value does not trap.

**Open.** The reproduction `state/root_moved_after_rollback` is an expected failure.
