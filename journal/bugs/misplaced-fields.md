# A rollback put one owner's field on another's value

**Found by** a model that read the manual, and reproduced on real processes.

**Symptom.** A version added `hold` to a map's value and was rolled back to one without `UnknownFields`. Ann's fresh position then had Bob's hold, a copied position lost
its hold, and closing one position while opening another trapped.

**Cause.** The kernel kept such a field at its key. It sees only the bytes that a module writes, which are the same for an edited value and for a fresh or a copied one.

**Fix.** The right value cannot be known, so the rollback is refused, and the refusal names the safe way: add `UnknownFields` to the old source. The dry run of the upgrade
warns of it. These remain accepted, because no field can be misplaced:

- structs with `UnknownFields`;
- the root's own struct and a context's parameter list, which have one identity;
- fields that have their empty default in every record, which a bounded read of the records shows (`lifecycle/record_sample.rs`).

An unbounded scan would pause the shard, and a count of the records that use each field would make every write decode its record. A flag to accept the old behaviour was
rejected, because it would only make the wrong answer optional. The merge and its move detection remain for components that were rolled back under 0.2.

**Tests.** `crates/testkit/tests/state/scenarios/rolled_back_writes.rs`, the random histories, in which no move may trap or lose a field, and the reproduction
`known/rollback_misplaces_fields`. `known/rollback_under_release_0_2` covers the remaining merge. Its `--replace` is an expected failure: such a component already runs the
module, and only stopping it could prevent the write.

The audit's `added-fields` scenarios rolled back plain structs, which is now refused. Their structs have the member instead, and a sixth field in the root keeps the
kernel's merge under the same faults.

**Cost.** Such a rollback needs a rebuild of the old source. A check that needs the records reads up to 6,144 rows.
