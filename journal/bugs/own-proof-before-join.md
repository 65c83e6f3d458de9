# A proof that a component passed to itself ran before a join of the same delivery

**Found by** the order oracle, in one seed of 600, after a change of the commits' timing had changed the random programs.

**Symptom.** One delivery resolved a watched promise of its own with a proof, and then joined a result of the terminated component. The proof's watcher ran before the join.
The component held that proof already, so it learned nothing early. But a delivery is atomic, and the order of its syscalls must not matter.

**Cause.** The resolution queued the notification at once. Its flush found no watch and ended, before the commit added the join.

**Fix.** If a proof arrives during a step of its own receiver, its flush begins in a later step.

**Test.** `proof_that_a_delivery_passes_to_its_own_component_follows_a_later_join_of_that_delivery` in the kernel.
