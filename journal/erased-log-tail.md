# Damage that erased the end of a log lost a commit silently

- **Found by:** a model that read the journal. Reproduced on real processes.
- **How it showed:** Zeros replaced the last frame of a sole replica's log and its end marker. The node served without that acknowledged call.
- **Cause:** The only evidence that the frame had been synced was [the marker](scrub-and-repair.md#damage-that-passed-for-a-torn-write), which usually shares its sector.
- **Fix:** After each sync the writer overwrites `store/log/synced-position`. A log that ends before that position is damaged, and is repaired as any other. The marker stays, because a power loss can invalidate the file.
- **Limit:** The file is synced only when the log closes, since a second sync would double the cost of every commit. If a power loss precedes its writeback, and damage also erases the frames after the earlier position, the disk is byte for byte that of an earlier crash.
- **Tests:** `known/damage_erases_last_commit`, `log_is_damaged_exactly_if_it_ends_before_its_synced_position` and `corrupt_or_truncated_position_file_is_ignored`.
- **Cost:** One buffered write of 20 bytes for each sync, after the commit is reported. It was not measured. A copy of a running node's files is more often reported as damaged.
