# `Map::update` lost a write through a second handle

**Found by** a model acting as tester.

**Symptom.** With `Map<Account, Map<Asset, u64>>`, two `get`s return two handles of one inner map. A transfer that debited inside the closure that credited, with equal source and
destination, returned 200 and raised the total from 200 to 260.

**Cause.** `update` runs its closure on a copy, and writes that back. Rust's borrow of `self` covers only one handle, so an `insert`, `update` or `remove` of the same entry through another was undone.
Objects have a borrow check for this reason.

**Fix.** The SDK records the collection and key of each running `update`, and a write to such an entry panics, which rolls the delivery back. Every write of every collection passes through the two checked functions.
A read stays allowed, because programs may do it today, and it returns the stored value. Merging the two writes is not possible: the outer closure holds `&mut V`.

**A regression of the first version.** A read stores a record that it has had to migrate, so after an upgrade even a read in the closure panicked. A second model, acting as tester, found that.
Such a read now leaves the write to the running `update`.

**Tests.** `applications/nested_map_update_loses_write` and `admitted/read_in_map_update_traps_after_upgrade`. Each failed without its fix.

**Cost.** Each write of an entry searches a list that is normally empty. Not measured. Modules get the check when they are rebuilt.
