# Idle records changed their value in a third version

**Found by** a model acting as tester, on a three-node cluster without faults.

**Symptom.** Each of these upgrades was accepted. Deleting an alias turned 700 in escrow into 0. Reusing a variant's former name turned `Refunded` into `Closed`.
Making a defaulted field an `Option` turned a limit into `None`. A new field got the values of a discarded one. A previous type that lacked a field erased it, if an
earlier version had used `compatible_since`.

**Cause.** The check asked whether the new module can decode what a record's writer wrote. Records migrate lazily, so it also has to ask whether the result is what the
running module reads.

**Fix.** `layouts/readers.rs` traverses the layouts of the writer, the running module and the new module together. Each stored member must reach counterparts in the last
two, an absent field must keep its default, and only the upgrade that raises a version may discard a field. The refusal names `vatwork migrate`.

A rollback could also read a variant that reuses a name through the old alias. Two variants that would read as one are now refused, as two fields were.

A default can also change in the body of a function, or of an implementation of `Default`. So the SDK evaluates each one when the module is described, in an export of its
own, because the author's code may trap. The results are compared as the new module reads them. [Uncompared defaults](uncompared-defaults.md) covers those that this first missed.

Composing the two pairwise comparisons was considered and not built: each visits a pair of types once, so it cannot tell which three types meet at one path.
Matching members by their current name alone would refuse the rollback of a rename, so a counterpart may also be found by an alias.

**Tests.** `lifecycle/compatibility/tests/idle_records.rs`, and the reproductions `state/dropped_alias`, `field/removed_alias`, `state/changed_default`, `state/changed_default_value`,
`state/reused_variant_name`, `state/discarded_field_returns` and `state/incomplete_previous_type`.

**Cost.** One more traversal for each older layout with live records. These upgrades now need a `migrate` first.
