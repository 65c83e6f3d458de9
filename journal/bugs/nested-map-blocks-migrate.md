# One map of maps blocked `migrate`

**Found by** a model acting as tester, on real processes.

**Symptom.** `migrate` reports several types named `Order` for a module of the 0.1 SDK whose only collection field is `Map<u64, Map<u64, Order>>`.

**Cause.** A regression of the [refusal of ambiguous migrations](migration-by-another-type.md). `has_several_handles` found the inner handle twice: in the field's type name, and in the entry schema `Map<u64, Order>`.

**Fix.** `count_handles` skips a handle inside another handle's value type.

**Test.** `state/nested_map_blocks_migrate --sdk-0.1`.
