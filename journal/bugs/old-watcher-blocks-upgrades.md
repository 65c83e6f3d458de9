# A watcher of release 0.2 blocked upgrades

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Release 0.2 accepted the removal of one field from an awaited value, and the addition of another. While the watcher was pending, an
upgrade that changed no type was refused. The refusal does not name `migrate`, which ends it.

**Cause.** The [check of moved fields](promised-field-moved.md) compares the watcher's writer with the new module, even if the running module already has both changes.

**Fix.** If the upgrade changes no type of a record, the check ignores a change of an awaited value that the running module already has.

**Test.** The reproduction `state/old_watcher_blocks_upgrades`.

**Cost.** An upgrade that changes the types of that record again is still refused until `migrate` has run or the watcher has ended.
