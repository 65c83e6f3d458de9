# A second continuous backup released events that the first lacked

**Found by** a model acting as tester. While the first command was paused, or the control leader's clock was 2 minutes behind, a second started without `--secondary`, and neither printed an error.
The first directory then lacked 10 of 20 events that `only_backed_up` had released.

**Cause.** A backup inferred that no other one was running from the wall-clock time of the latest confirmed cut.

**Fix.** The control group stores the ID of the primary directory, and another needs `--take-over`. A backup confirms a cut only if the control group has named its directory at that cut or later.
A fencing number in the shards' confirmations, which was the first plan, is unnecessary: the control group is part of each cut, so a successor's cuts hold whatever a former primary can still confirm.
A random ID alone would have let a copy of the directory run beside the original, so the ID includes the directory's inode.

**Cost.** A change of directory needs the flag even if the former backup has stopped for good, and so does a file system whose inode numbers change. Between a takeover and its first cut, only the former directory has all released events.

**Tests.** `only_one_of_two_directories_releases_events` and `stalled_primary_releases_nothing_after_another_directory_has_replaced_it` used to assert the silent takeover, and now require its refusal.
They use the new flag, so they were not run without the fix. The tester's script failed before it.
