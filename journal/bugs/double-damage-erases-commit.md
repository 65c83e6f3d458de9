# Damage to the log's end and to its position file lost a commit silently

**Found by** a model acting as tester, on real processes, from the limit in [an earlier fix](erased-log-tail.md).

**Symptom.** Zeros replaced the last frame of a sole replica's log and `synced-position`. The node served without that acknowledged call, and logged no warning.

**Cause.** An invalid position file was ignored, because it was created empty and a power loss could leave it so.

**A fix that was undone.** Commit 9dcf2a9f created the file atomically, and then took an invalid file for damage unless the log's end marker followed its last valid frame.
It assumed that a power loss leaves an old or a new position. But the file is overwritten in place without a sync, and the marker is not synced either.
`power_loss_of_every_node_loses_no_acknowledged_message` zeroes such writes, so all three nodes reported damage and every shard stopped. That is worse than the bug, which needs two faults on a sole replica.

Undoing it also undid a correct part, as another model found: the first start of a new format version deleted 0.4's intact file, which hid damage from the time of the upgrade.
It again deletes only that of a store from before 0.4. `--upgrade` shows the case, and failed without that.

**Fix.** The file has two slots in separate pages, and the last synced one is never overwritten. A power loss therefore leaves a valid slot.

That alone would miss damage to only the newer slot, which looks like a torn write. But a slot is written only after the log has been synced beyond the other one. So a log that ends exactly
at the only valid slot is damaged, as is one without a valid slot or without the file. The exception is a log whose end marker follows its last frame: a later frame would have overwritten that.

The first start of 0.5 converts the file atomically, before it raises the store's version. It keeps 0.4's position, and an invalid or older file becomes the position of an empty log.

**Tests.** `erased_commit_is_reported_although_its_synced_position_is_damaged_too` and `admitted/double_damage_erases_commit`, of which the script was seen to fail without the fix.
`power_loss_that_invalidates_the_written_slot_and_the_end_marker_is_not_damage` and `power_loss_of_every_node_loses_no_acknowledged_message` guard against the first attempt's fault.

**Cost.** One more sync at each start. A damaged slot and a power loss together can make an intact log count as damaged.

## A frame that did not swap the slots

A model acting as tester broke this fix on real processes, with one node and only sole replicas. We had claimed that its case needs a node that also has replicated shards, and that it cannot be detected. Both claims were wrong.

**Cause.** A frame without entries, such as a truncation's, does not sync the position. The next commit overwrote the same slot, so the older slot was two frames behind. With that commit and its slot zeroed,
the log ended beyond the valid slot, as after a power loss, and the node served without the call. A start whose slots both preceded the log's end had the same gap.

**Fix.** Before a frame with unreplicated entries is recorded, the position of its start is synced, and a start records the log's end if neither slot has it. The slots then hold both ends of that frame.
The invariant is unchanged, and so is the check at a start, so a power loss still stops no node.

**Test.** `erased_commit_and_slot_are_reported_after_frames_that_did_not_sync_the_position`. It was not run without the fix. The tester's script, which showed the bug, no longer reaches its state in four minutes, and its control holds.

**Cost.** One more sync for a sole replica's commit that follows any other frame. That is rare on a node with only sole replicas, and can be each such commit on one that also has replicated shards. It was not measured.

## What cannot be detected

A position file that is replaced by an older valid one, together with the log's end, is the disk of an earlier time. Damage to the newer slot and to a last frame without unreplicated entries
can equal a power loss before that frame. Damage to both before the upgrade is converted as an invalid file of 0.4.
