# Damage that erased the end of a log lost a commit silently

- **Found by:** a model that read the journal. Reproduced on real processes.
- **How it showed:** Zeros replaced the last frame of a sole replica's log and its end marker. The node served without that acknowledged call.
- **Cause:** The only evidence that the frame had been synced was [the marker](../design/scrub-and-repair.md#damage-that-passed-for-a-torn-write), which usually shares its sector.
- **Fix:** After each sync the writer overwrites `store/log/synced-position`. A log that ends before that position is damaged, and is repaired as any other. The marker stays, because a power loss can invalidate the file.
- **After a power loss:** The file was first synced only when the log closed, so a power loss could revert it, and the damaged disk was then that of an earlier crash. It is now synced before a sole voter's entries commit. Any other replica learns what it has lost from its peers when it restarts.
- **Limit:** Damage to both the log's end and the position file is not detected.
- **Tests:** `known/damage_erases_last_commit`, `log_is_damaged_exactly_if_it_ends_before_its_synced_position` and `corrupt_or_truncated_position_file_is_ignored`. `replication/power_loss_hides_erased_commit` shuts down a real file system. It replaces a test that reverted the position file whether or not it had been synced.
- **Cost:** One buffered write of 20 bytes for each sync, and a second sync for each commit of a sole voter. A copy of a running node's files is more often reported as damaged.
