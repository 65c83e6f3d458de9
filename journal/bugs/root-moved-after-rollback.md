# A field stayed with the root after its value moved

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** After a rollback past `hold`, the old module moved Bob's root value to a new object and stored Ann's in the root. Ann then had Bob's hold.

**Cause.** The [exemption of the root](root-kind-rollback.md) counts the objects of its kind only at the rollback, and the delivery that moves the value does not trap.

**Fix.** While the root uses a field that the kernel keeps, a delivery traps if it reads the root and writes another object of the root's kind. The check
already refuses a module that stores the root's struct anywhere else. The trap names the safe way: an `UnknownFields` member.

Comparing contents, as the detection of moves between keys does, would miss a value that is edited before it is stored. Refusing the rollback would
affect every root, because no manifest shows whether a module creates objects of the root's kind.

**Tests.** `delivery_traps_only_if_it_may_copy_a_root_that_uses_a_kept_field`, and the reproduction `state/root_moved_after_rollback`.

**Cost.** Such a delivery traps even if it only creates a fresh object or transfers an amount.
