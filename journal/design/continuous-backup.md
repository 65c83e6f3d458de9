# The directory of a continuous backup

The only protection against the loss of a site was a full backup, and one trial lost 26,000 settled payments with it. The
[change feed](change-feed.md) yields each cut as changes. This entry is about storing them, and about what applications need after the restore.

## The format

| Option | Outcome |
|---|---|
| Apply the changes to a RocksDB copy, with a checkpoint for each cut | Reasoned only. A reader beside the writer, checksums from end to end, and 1,800 checkpoints an hour would all need work of their own. |
| Sorted layers, merged by size | Reasoned only. A merge drops the cuts within its layers. If it keeps every version instead, the newest cut's restore reads the whole retained period. |
| Bases, and appended changes that are sorted when they are needed | Built. A cut costs one append, and every cut stays restorable. |

A base is an ordinary archive. A cut's changes use the same records, with a checksum that also covers the previous cut's time. So changes
cannot apply to another state, even after files of two directories were mixed.

**Invariant: the files that lead from a base to the cut in `head` are durable.** To commit cut 7, the writer appends it to `4.changes`, syncs
that, and replaces `head`. A crash in between leaves cut 6, and the next writer truncates the file. Only then does it confirm cut 7 to the
shards. An append alone would save two syncs, but a damaged last cut would then look like a torn write, and a restore would silently
lose events that a consumer had paid out.

The test of crashes takes three images of the directory before every sync: all writes, only synced names, and a random mix of names with
torn tails. It restores each image, and continues from it.

## Size and merging

A background thread writes a new base once the changes reach half of the last one, or 1 MiB. So a byte of changes costs at most about three bytes of merging, and a restore
sorts at most that half, plus what arrives during a merge. Of the retained period, bases are kept a quarter of it apart and a change file covers
a sixth, which bounds the files at about 20. A new change file at each merge was the first plan. A small state with many writes merges every
few seconds, which would have made thousands of files an hour, so a base's name holds its offset in the change file instead.

The changes go through an external sort, with range deletions in a second one. The merge's output depends only on the cut, not on the base, so an interrupted
restore can continue after the base was replaced. A restore first writes that output to a temporary file. Streaming it into the cluster would
save a pass, but would find damage only after the cluster had changed.

The default retention of one hour is a guess between disk space and the time in which an operator notices a mistake.

## Measurements

One run each, on one 32-core machine with a load average of 70 to 160, and all files in memory.

A synthetic directory had the most that a restore normally merges: 80 shards, a base of 100 million rows (1.4 GB), and 38 million random overwrites (0.64 GB).

| Step | Duration, s | CPU, s | Peak memory, MB |
|---|---|---|---|
| Sort on one thread, merge and verify | 99 | 95 | 100 |
| The same, with the sort on four threads by shard | 64 | 100 | 289 |
| Load into one node | 92 | 18, and 146 in the node | 117 |

The sort was expected to take 30 s, and took about 70. The merge and the verification are still on one thread. Loading on three replicas was not measured at this size.

`lifecycle --rate 1500` on three nodes with 80 shards overloaded that machine: it finished 524 trades/s and missed deadlines, so it says nothing about latency. The
backup's lag had a median of 1.7 s and a maximum of 2.9 s over 204 s, with no failed attempt. It read 3 KB for each trade and stored about half of that, used 8% of a core in the first 80 s,
and with `--retention 30s` had at most 10 files. Its 578,000 rows were restored onto three nodes in 6 s, and their recount found no mismatch.
If a trade stores as much at 10,000 trades/s, an hour's changes take about 50 GB. Faster trades should store less, because the feed cancels rows that live within one cut.

## Confirmations and the lag

A one-off backup confirms nothing: nobody knows whether its file will leave the site, or be the one that is restored. A restarted writer
first verifies its files and compares the cluster's identity, which needs only the control group, and then repeats the confirmations.

Two directories at first both confirmed their cuts. The faster one then released events that the slower one lacked, and silenced the alert when the slower one died.
A local copy beside the off-site one therefore voided the promise of `only_backed_up`.

| Option | Outcome |
|---|---|
| Each shard releases up to the least position of all backups | Reasoned only. It needs a row for each backup in each shard, and an expiry, after which the promise is void again. |
| A lease in the control group | Reasoned only. A partition would hand it to the local copy, and lock the off-site one out. |
| Refuse to start while another directory's confirmations arrive; `--secondary` confirms nothing | Built. The first confirmation waits 6 s if another cut was confirmed within a minute. Alone, it missed a backup that was starting or stalled, and a secondary that was restarted as a primary. |
| Before each confirmation, require that the confirmed time is the directory's own | Reasoned only. The control group limits that time to its own clock, so a command whose clock is ahead would stop itself. |
| Before each confirmation, stop if the confirmed time exceeds the directory's previous cut | Built, for one more read of the control group in each cut. The backup with the greatest time never stops. |

The read and the confirmation are not atomic, so both backups can confirm once more. The directory with the newest cut still holds every released event, and the manual says to restore that one.
A stalled backup looks like a stopped one, so its successor cannot be refused. The rule compares two commands' clocks, and detects nothing if both are seconds ahead of the control group's.

A time in each shard would make every cut write to every idle shard. The control group stores one time instead, and its leader exports it. The row
stays after a backup is ended on purpose, so the alert must then be silenced.

A cut's time comes from the command's clock, and never decreases. After that clock was far ahead once, the times stay ahead and nothing expires until it has caught up.

## Applications after a restore

| An application needs | Solution |
|---|---|
| Its token, grant and expiry | The archive has the map's token rows. They hold BLAKE3 hashes of 256 random bits, which a backup token could already read. |
| Its idempotency keys | The token keeps its client. It becomes valid only after all rows are loaded. |
| To trust the new nodes | `--successor-of` reuses the authority. Every new certificate also names up to 64 earlier hosts: the libraries verify a fixed name, but `curl` and Prometheus verify the host, and at first refused the successor. |
| To accept the new topology while it runs | Clients ignore a lower version, so the restore raises the map's by 2³³ above the archive's. |

Starting the old node directories on new machines needs no code, but a returning node would have a member's identity. Sharing the
authority alone would let a key from the lost site join. So the successor has a new cluster ID, continues the node IDs, and excludes the earlier ones by name constraints.

An earlier cut at first brought back every token of its time, with a reminder to repeat later revocations. That is a leak in the very case that `--at` serves:
a stolen token does damage, is revoked, and the restore to before the damage revives it. So a kept token must also be valid in the newest intact cut, of which only the control
group is merged. The command prints that cut's time. An application that has rotated its token since the restored cut needs a new one, with its old label and grant.

A running `stream read --follow` with an unchanged configuration continued on a successor at the same addresses, if it was paused during the restore.
Otherwise it reached the empty successor first, and ended with `authentication failed`. So the procedure moves the names last.
