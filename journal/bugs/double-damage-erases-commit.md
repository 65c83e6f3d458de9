# Damage to the log's end and to its position file lost a commit silently

**Found by** a model acting as tester, on real processes, from the limit in [an earlier fix](erased-log-tail.md).

**Symptom.** Zeros replaced the last frame of a sole replica's log and `synced-position`. The node served without that acknowledged call, and logged no warning.

**Cause.** An invalid position file was ignored, because it was created empty and a power loss could leave it so.

**A fix that was undone.** Commit 9dcf2a9f created the file atomically, and then took an invalid file for damage unless the log's end marker followed its last valid frame.
It assumed that a power loss leaves an old or a new position. But the file is overwritten in place without a sync, and the marker is not synced either.
`power_loss_of_every_node_loses_no_acknowledged_message` zeroes such writes, so all three nodes reported damage and every shard stopped. That is worse than the bug, which needs two faults on a sole replica.

Undoing it also undid a correct part, as another model found: the first start of a new format version deleted 0.4's intact file, which hid damage from the time of the upgrade.
It again deletes only that of a store from before 0.4. `--upgrade` shows the case, and failed without that.

**What should work.** Two slots in separate sectors, written alternately so that the last synced one is never overwritten. A power loss then always leaves a valid slot, and a file without one is damaged. Not tried.

**Tests.** `admitted/double_damage_erases_commit` is an expected failure.

## Left open

A position file that is replaced by an older valid one, together with the log's end, is the disk of an earlier time. A sole replica cannot detect that.

A deleted file also hides the damage, as `--deleted` shows. That is not inherent: a store that 0.4 or later has opened has the file, so a missing one could count as invalid.
