# Kernel state: one write-back cache, and commits only on demand

## Problem

A call touches a session, a result, a promise, an inbox lane, an inbox row and an object. Writing each change as it happens would be
about ten log operations a call, most for rows that live for microseconds. A fast path that skips the rows would need a second version
of every rule (ordering, counting, recovery) for the moment when something does have to wait.

## Decision

Every table goes through one typed write-back cache, and all kernel code is written as if every row were stored.

- A row inserted and removed between two batches is never encoded. A row whose encoding ends up unchanged is not written, so a count that
  goes up and down again is free.
- Queues have dense indexes between stored bounds, and restart at 0 when empty. They need no scan, and an emptied queue's bounds need no write.
- The table of non-empty lanes is wholly in memory, so the absence of a lane costs no read.
- The outbox has one row for each peer and batch, not for each message.
- Writes that no output depends on (applied acknowledgements, cursors, sweeps) wait up to 50 ms for another commit. Nothing can observe
  them earlier, and after a crash they are redone from committed inputs. This one rule replaced separate laziness for acknowledgements,
  decrements and the sweeper. 20 consecutive calls between two shards take exactly 40 frames and 60 commits.
- A delivery stages its effects outside the cache, so rollback is dropping a struct. An undo log was considered, not built: a delivery
  that yields would expose its writes to others.

## Measurements

`cargo bench -p vatwork-kernel --bench kernel call`: native guest, in-memory state, 1M calls with one-byte arguments, every result
discarded later. CPU time includes the driver and the guest. Four runs on a shared 32-core machine with a load average near 28, which
explains the spread; the other columns are exact.

| Case | CPU µs per call | Writes | Log bytes | State reads |
|---|---|---|---|---|
| One component, 1 call per batch | 6.0-8.4 | 4.00 | 128 | 0 |
| One component, 32 per batch | 4.4-6.4 | 2.06 | 44 | 0 |
| 1,000 components, 32 per batch | 5.8-10.1 | 3.03 | 95 | 0 |
| The same from another shard (both shards) | 10.3-15.7 | 6.22 | 227 | 0 at the target |

The mechanisms were built together and not measured apart.

## Left open

- Two writes of each call are its result's insertion and deletion. Storing a session's results in chunks would remove most of them.
- A stored reference to another shard's object takes three rows: entry, reverse entry and the shard's count. The last two could be one.
- The kernel has no clock, so slices are budgeted with estimated costs. The constants are guesses, not calibrated against RocksDB.
