# A log of preallocated, overwritten segments

## Problem

Every commit waits for a sync, and RocksDB's write-ahead log appends, so each sync also commits the file
system's journal. On two 2-core VMs (AMD EPYC, ext4 on a loop device), the mean of 500 writes of 4 KiB:

| Write, then sync | µs | CPU of the calling thread, µs |
|---|---|---|
| Append | 2,161 and 1,874 | 164 and 151 |
| **Overwrite written blocks** | 493 and 429 | 70 and 76 |
| The same with `O_DIRECT` | 699 and 401 | 104 and 86 |
| The same with `O_DIRECT` and `O_DSYNC` | 758 and 376 | 106 and 80 |

Direct I/O gained nothing consistently and needs padding, so the log uses the page cache.

## Design

- One frame per sync, with a checksum and the segment's random salt. The salt is in the file's name, so a
  rename empties a segment atomically, and a reused segment needs no zeros.
- A second thread prepares segments. If none is ready, the writer appends to the current one and never waits.
- A crash can tear only the last frame. An invalid frame with the salt anywhere after it is therefore damage.
  Each frame also names the oldest needed segment and says whether a next one exists, which reveals a missing file.
- Segments are released oldest first. While garbage exceeds the live bytes by 32 MiB, each frame also copies
  some of the oldest live values, so an idle shard retains no segment.

Damage to the last frame alone could not be told from a torn write, until [a marker followed it](scrub-and-repair.md#damage-that-passed-for-a-torn-write). [A separate file](../bugs/erased-log-tail.md) covers the loss of that marker.
Frames are not padded, so the log assumes, as an
appended log does, that rewriting a sector's unchanged bytes cannot destroy them.

## Result: much less than the sync's own gain

`bench settlement` at scale 1 and 25,000 messages/s, on two sets of 20 such VMs at the same time, one run each.
The RocksDB log was removed by commit `b70f489`.

| Log | Syncs per message | Packets per message | CPU µs per message | Bystanders' p50 / p99, ms | Peak MB |
|---|---|---|---|---|---|
| RocksDB | 0.52 | 1.26 | 484 | 9.9 / 33.5 | 276 |
| Segments | 0.65 | 1.34 | 482 | 9.2 / 47.5 | 260 |

The guess was that CPU per message would fall by a third. It did not move: batching adapts, so a faster sync
gives more syncs and more packets. The median gained 0.7 ms and the tail was worse, both within what separates
two runs of one build on these VMs. The figure for CPU counts the node's process only, so it omits the file
system's journal thread, which only the RocksDB log keeps busy. Under load on 80 VMs, a sync took 0.76 ms on the
median node, and a network round trip took 2 to 4 ms even when idle: packets, not syncs, set the latency there.

The segments stay for the shorter sync, and because they need no memtables, flushes or compactions for entries
that are almost never read. An end-to-end gain is not demonstrated.
