# Moving replicas without stalls

## The unexplained stalls

[The audit](audit.md#findings) saw stalls of 1.07 and 0.96 s, each within 0.3 s of a snapshot. We first suspected the snapshot
itself, or a missing route reset that the client's 1 s timeout would cover. It was the handover after the snapshot.

A leader whose own replica was being moved handed over as soon as the learner was promoted, often to that learner. A small
shard's snapshot takes a fraction of a second, and compiling the modules in it takes longer. [Failback and
shutdown](rolling-restarts.md) already waited for compilation; this third kind of handover did not. A repair causes it
indirectly: when the hub gets a replica on a node, the other shards leave that node. The audit's node logs were not kept, so
the attribution of its two stalls rests on this reproduction.

| Reproduction | Before | After |
|---|---|---|
| Simulated drain onto a node that compiles for 5 s: slowest call | 4.9 s | under 20 ms |
| Six local nodes on a busy machine, three added and two drained, `settlement` at 500/s: stalls | 1.37 s; 0.31 s | none (one run; slowest call 0.25 s) |
| The same: handovers of about 100 ms | 7 of 10 (second run) | 0 of 10; the longest took 56 ms |

The last row is a second defect. A promoted learner ignores `TimeoutNow` until it knows that its promotion is committed. The
commit index travels with the next append, and a handover defers all appends, so it arrived with the 100 ms probe.

A node now announces that it is *ineligible*, at once when a compilation starts. The leader waits until the preferred
successor is eligible and knows the membership's commit. The first version took another follower whenever the preferred
one was an append behind, which cost a second handover 4 s later. The run after the fix also had faster compilation from another change.

## The cost of a snapshot

Eight 2-core VMs, `settlement` at scale 1 and 10,000 messages/s. The hub's snapshot has 183 MB. Its leader's node was drained
twice in each run. Figures are the worst 1 s p99 in ms, from one run each, and the checker passed.

| | 32 MiB/s | 8 MiB/s |
|---|---|---|
| No move: hub callers / bystanders | 13-31 / 28-33 | 9-17 / 26-52 |
| Drain | 34 / 135 | 39 / 76 |
| Drain that starts at the hub's switch | 51 / 525 | 50 / 192 |
| Duration of the drain, s | 10.5; 7.4 | 22.8; 23.2 |
| Episodes of [starvation](starved-leaders.md) | 3 | 0 |
| Largest node, MB | 319 | 278 |

The comparison is not clean: the first run had 16 shards and the second 8, on a later build. Neither has an upgrade without a
drain to compare with. In the second, hub callers also saw 229 ms in the 3 s that held both the switch and the start of the
drain; we did not find out which caused it.

- Chunks were read and inserted on the thread that serves shards. They now go through background threads. In a local profile of
  a drain, the reader took 7% of all CPU time, the state writer 10%, and flushes and compactions 18%. The effect of this change on
  latency was not measured by itself.
- At the full rate the receiver's event loop still stalled for over half of many ticks, while it ran for a third. So a move that
  lacks no copy gets a quarter of the rate. It gets the full rate again once the log since the snapshot is large, because a slow
  transfer of a busy shard could otherwise outlast the log's retention.
- In the first run, leadership went to the new preferred leader 4 s into the transfer, and the snapshot started again. A failback
  now waits for the learner.

What remains is the receiver's own shards: they leave a node that gets the hub only while the hub's snapshot is arriving. Moving
them first was not tried.

## Details as of 0.4

When a worker's applied entries exceed 64 MiB, each group drops the older half of its own, as far as
the state store has flushed them. A flush is requested only if that frees too little. A leader keeps up
to 1 GiB for a lagging follower, or the size of its snapshot if that is larger, and a quarter as much if its node is down.
It keeps less than half of its disk's free space. If the entries beyond the 64 MiB take an eighth of the space above half the reserve, it proposes nothing until they are truncated.
It reads at most 128 of those entries, or about 128 KiB, in one step.

A follower that needs truncated entries gets a snapshot in chunks of 256 KiB, at most four of them
unacknowledged. A worker sends up to four snapshots at a time, at 32 MiB/s in all. The follower deletes
its rows, writes the chunks in place, and replaces its log after the rows are flushed. After a crash it
discards a partial snapshot and asks for another. Background threads read and write the chunks. A chunk
is acknowledged once it is written, so a slow disk slows the transfer and queues 1 MiB at most.

A move that starts with all of its replicas available uses a quarter of that rate, until the log since its
snapshot reaches 128 MiB.
