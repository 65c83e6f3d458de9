# Scrubbing, and repairing only what is damaged

## Problem

The audit flipped one bit in a leader's cold table file, waited 30 s, and replaced another node's disk. The snapshot for the new
disk read the bad block, the leader exited, and its next start set the whole store aside. Two of three replicas of **every** shard were
then gone, and only `force-recover` remained. Nothing had looked at the block, and one block had cost all rows, logs and votes.

## What a repair keeps

Replication already had a replica without rows: it keeps its log, votes, can lead long enough to hand over, and asks for a snapshot.
So damaged rows need no change to the [recovery rule](recovery-rule.md), and any number of replicas can lose them while one has them.

| Getting the bad file out of RocksDB | Verdict; only the last was run |
|---|---|
| Delete the shard's range, and compact | The compaction reads the block and fails, which makes the database read-only. |
| `DeleteFilesInRange` | Skips level 0, and files that reach into another shard. Dropping such a file would uncover older values. |
| `RepairDB` | Drops what it cannot read, with the same effect. |
| A database or column family for each shard | Memtables for each shard, and a migration of every store. Not tried. |
| Copy each shard that scans without an error into a new store | Built. |

The scan merges all levels and fails at the first bad block, so a shard is exact or absent. A test flips bits across two overlapping
tables, including their indexes, range deletions and footers, and compares each shard with a model. Most flips cost one shard. A block that spans two
costs both, and a footer or a missing file costs every shard in the table's key range. The price is time and disk space for a second copy.

Reads cannot fail in the kernel, and a panic aborts, so the repair restarts the node, with `exec`: no supervisor is needed. The successor is built
beside the store and renamed, so a crash repeats or completes the repair. In the audit, with a table of 8 MB, the node had restarted 1.5 s after the finding, of which 1 s is a deliberate wait. Larger stores were not timed.

**The copy is made before the restart if possible.** A running node still has the log's index, RocksDB's list of tables and open descriptors. A
damaged manifest, a deleted table or a bad frame whose entries are applied then costs nothing, even on a single node. The next process does the rename,
because a RocksDB instance that is dropped late deletes files by path.

## When to repair

A restart needs an answer from every voter, so repairing at once would turn a harmless cold block into an outage while another node is down. A damaged
node therefore hands its leaderships over and waits until its groups are complete, and damaged nodes take turns. It never gives up rows unless
a peer has announced no damage in that shard. The first version restarted on a failed snapshot read too. One backup would then have discarded an only
replica, or three damaged replicas one after another. Such a read now fails alone. A delivery or a compaction that meets the block still forces the repair.

## A log that is damaged at start

The lost frame could belong to any shard. Joining the frames around it is wrong, because it may have replaced entries. Treating the result as an older
disk is wrong too: an only replica would serve with a known loss, and two such logs exceed what the recovery rule tolerates. So each shard keeps the
entries from one side of the gap, and gets a durable mark. A marked replica follows the same rule, but answers as a lost one until it has caught up. That only adds
waiting to what the model checks. The randomized test now marks and truncates a third of its old logs.

Marking fewer shards was considered again. The lost frame may hold any shard's vote, so only a shard whose replica record was rewritten after the gap could go unmarked, and that takes an election.
Knowing the frame's shards would need a second copy of that list in the next frame, which changes the log's format. The mark costs a catch-up and never an answer, so it stays.

## Damage that passed for a torn write

The audit then truncated the newest segment of an only replica, which served 582 of 600 acknowledged entries. The code had called this
inherent. Now a segment's name records its size, and an idle writer starts the next frame without a sync, which shows that the previous one was synced.
Our first such marker was the salt alone. In a reused file it completed a stale frame, because the checksum does not cover the salt, and two tests
failed with `segment=44 is missing`. The marker is now a whole invalid header. Damage that erases it together with the last frame needed [a separate file](../bugs/erased-log-tail.md).

Review found the same revival in a torn write: if a sector ends right after the salt, and the file's earlier use had a frame at that offset, recovery replayed the stale frame and
discarded synced entries. Version 1 had this too. Adding the salt to the checksum would change the format. But a stale frame names an older first segment than the frame before it, which no current frame does, so recovery ends there.

We also suspected that reordered sectors could leave a marker after a torn frame, and so make a crash look like damage. They cannot: the marker is written only after that frame's sync.
It costs one buffered write of 29 bytes, after the commit is reported and only if no batch waits, and no sync.

## The scrub

| Way to read the tables | Verdict |
|---|---|
| An iterator of the running store | The block cache and the page cache hide damage. It also says nothing about the manifest. |
| `VerifyChecksum` | Neither resumable nor attributable to a shard. |
| A second, read-only instance with direct reads, reopened every 5 s | Built. It sees what a restart would see. |

It does not read filter blocks: RocksDB treats an unreadable one as a match. A truncated manifest is a valid older one, so the scrub compares the newest table numbers.
Log segments and machine code are read with `O_DIRECT`, because evicting a segment's pages would make the next append wait for a read.

A pass reads 8 MiB/s in slices of 128 KiB, and then pauses nine times as long, from 5 s to a day. The audit's bit was found by the first pass, within 5 s, in two runs. By that arithmetic 10 GB
take 21 minutes and are read every 3.5 hours. The cursor is saved, because restarts would otherwise starve the last shards.
