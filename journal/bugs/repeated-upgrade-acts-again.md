# A repeated `rollback` or `upgrade` acted again

**Found by** models acting as testers, on real processes.

| Case | Cause | Fix |
|---|---|---|
| After 127 refused upgrades, a repeated `rollback` reinstalled the defective module. | The history evicted its oldest record, even that of the running incarnation, which has the command's key. | It evicts the oldest record of the most frequent kind. If 0.4 has evicted the record, `rollback` is refused without `--to`. |
| An `upgrade` of release 0.3 was repeated under 0.4, and started another incarnation. | Its record has no key. | For such a record the command compares the module. Arguments cannot be compared, so with any it is refused. |

Evicting failed attempts first was the first idea. But a cancellation is stored as one, and refuses a delayed upgrade. It would have been evicted by 127 failures, or at once in a history of 127 starts.

**Tests.** `failed_upgrades_evict_neither_a_start_nor_a_cancellation_from_the_history` failed without the fix. `upgrade_to_the_module_of_an_upgrade_without_a_key_is_a_repetition` was not run without it;
`admitted/switch_repeats_command --upgrade` failed before, and passes now. No test has a history from which 0.4 evicted the record.

**Cost.** After a program's upgrade, starting the same module again needs `--restart`.

## Left open

A keyed call that ran under 0.3 in a session without a key runs again if another session repeats it after the upgrade: `admitted/switch_repeats_command`. Under 0.3 it did too, since a key belonged to its session.
No fix was built. A conversion cannot create the target's row, because a stored result does not name its target, which may be in another shard, and a closed session of 0.3 left nothing.
Asking every shard's old sessions before each new key would cover the open ones, but would refuse a key that was used for another component, and make keyed calls depend on every shard.
