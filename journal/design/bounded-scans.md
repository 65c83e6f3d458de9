# Scans over deleted rows

## Problem

A guest's scan skipped any number of tombstones in one syscall: [89 ms](upgrade-tail-latency.md) for 200,000, during which
no shard on that thread ran. A map that is consumed from its front paid that again for every element, until a compaction.

## Decision

The sweeper's bounded scan was the obvious tool, but it takes 18 times the CPU to cross a run of tombstones. By itself
it would have turned each such scan into 1.6 s of small steps. We did not build that alone. There are two parts:

- A scan that finds only tombstones returns `ScanInterrupted`, and the delivery yields its thread. The SDK repeats the
  syscall from the returned key. Resuming inside the engine would keep the ABI, but needs a restartable syscall in both engines.
- The leader remembers such ranges as empty, up to 1,024 of them, and a stored element splits its range. A run of
  tombstones is then crossed once by each leader.

Deletions in the leader's and the store's write buffers were not bounded at all, for the sweeper either. They now are.

## Results

Counts from a kernel test whose store ends a step after 100 tombstones. 5,000 elements are removed, and 24 scans then
ask for the first one. We did not time this on RocksDB, where each scan now seeks twice.

| | Most tombstones in one step | In all |
|---|---|---|
| Before | 5,020 | about 108,000 (computed) |
| After | 100 | under 5,400 |
