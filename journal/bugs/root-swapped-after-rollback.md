# A field stayed with the root after a swap

**Found by** a model acting as tester, on real processes.

**Symptom.** After a rollback, the old module swaps the root's value with another object of the root's kind. The added field stays with the root, so another owner gets it. The rollback does not warn.

**Cause.** The check exempts the root's record although other objects have its kind, and that branch omits the warning `kept in place`.

**Fix.** The swap [traps](root-moved-after-rollback.md), and the rollback warns of that. Refusing it instead [failed earlier](root-kind-rollback.md).

**Tests.** `delivery_traps_only_if_it_may_copy_a_root_that_uses_a_kept_field`, and the reproduction `state/root_swapped_after_rollback`, which accepts
the trap and still requires each owner's hold.
