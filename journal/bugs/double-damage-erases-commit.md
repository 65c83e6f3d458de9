# Damage to the log's end and to its position file lost a commit silently

**Found by** a model acting as tester, on real processes, from the limit in [an earlier fix](erased-log-tail.md).

**Symptom.** Zeros replaced the last frame of a sole replica's log and `synced-position`. The node served without that acknowledged call, and logged no warning.

**Cause.** An invalid position file was ignored, because it was created empty and a power loss could leave it so.

**Fix.** The file is created atomically, so only damage makes it invalid. The log then counts as intact only if its end marker follows its last valid frame. Reporting every invalid file as damage was rejected:
one damaged sector would cost a sole replica an intact log. The first start of a new format version also deleted the file; it now does so only for a store from before 0.4.

**Test.** `invalid_position_file_is_damage_exactly_if_the_end_of_the_log_is_erased`, which was not run without the fix. It replaces `corrupt_or_truncated_position_file_is_ignored`, and includes its cases.

**Cost.** A damaged position file after a power loss, which can take the unsynced marker, makes the node repair its log.

## Left open

A position file that is replaced by an older valid one, together with the log's end, is the disk of an earlier time. A sole replica cannot detect that.

A deleted file also hides the damage, as `admitted/deleted_position_hides_damage` shows. That is not inherent: a store that 0.4 or later has opened has the file, so a missing one could count as invalid.
