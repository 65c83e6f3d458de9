# Quotas that fit the disk

## Problem

The [storage quota](storage-quota.md) was 16 GiB for each component, whatever the disk, and nothing bounded the sum or the
number of components. All replicas of a shard fill together, and each stops with its other shards.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A budget for each shard | When a runaway has used it, its neighbours trap too. Shards also share disks in changing combinations. |
| A quota for a spawner and its descendants | A hub's 6,000 components would share one, across shards. |
| Stop all growth at a fixed amount of free space | Protects the node, but not the neighbours. |
| A quota of twice the space that remains | The largest component stops first. *n* runaways leave 1/(2*n*+1) of the space. Needs no sum. |

Switches share packet buffers by the last rule. Free space is measured, so it covers the log, compactions and other
programs. It travels in 6 bytes of each packet's header.

Three cases needed more:

- **Spawns** create new quotas, so they stop earlier than growth, and each is charged to its spawner.
- **A sender on a large disk** can fill a small one with queued messages. The receiving shard signals its own quota.
- **One disk that another program fills** would have trapped every component of its shards, although the loss of that node is
  tolerated. A minority therefore cannot lower the quota below 512 MiB.

A retrier that answers each rejection with two calls still gains a watcher a second: about 17 MB a day, at 200 bytes each.
Slowing it further would also delay a correct caller's rejections. It traps at the same quota, so we left it.

## What a real disk showed

The kernel tests count rows, and passed at once. Debug builds of real nodes on a tmpfs, with two components that
double incompressible messages of 120 KB, did not. One run each:

| Set-up | Result |
|---|---|
| Three nodes sharing 1.2 GB | Full within 7 s. Each node had about 190 MB of log and 200 MB of state files. **Disks this small are not protected.** |
| One node, 1,687 MB free | Both trapped after 39 s, with 172 MB queued by the first. The neighbour answered all 17 calls. |

The second run showed two faults, both fixed. A quota of 0 that the other shard had signalled outlasted the shortage; the
sender now asks whether it still applies. And the runaways' dead letters held the space after their termination, and could
only be discarded one at a time.

RocksDB frees deleted rows only when new writes cause a compaction, so a node with little space compacts by itself. With
2.4 GB of rows of 100 KB, that took 128 MB of further space, and returned 1.2 GB within 10 s of a range deletion.

## Waiting instead of trapping

The first version trapped at the lowered quota, as at the configured one. That was wrong, because the lowered quota also depends on other
programs. In [the audit](audit.md), 8 s with 900 MB free on three machines gave 688 dead letters in components of 160 KB, and promises whose
timer or notification had trapped never settled. Before disk-aware quotas, the same fault cost nothing.

A floor of some MiB for the quota was considered. It would spare small components but not a hub. Now only the configured quota, which does not
depend on the machine, can trap a delivery. One that exceeds only the lowered quota is discarded, and its component pauses for a second. Polling was chosen
over a wake-up because three things end the wait: free space here, free space in another shard, and the delivery of the component's queued messages.
The cost is that a runaway resumes whenever space returns, until it is suspended, upgraded or terminated.

## One follower's disk

Three answers still depended on free space, even that of one follower: a component's spawn failed with `DiskNearlyFull`, and a
`start` or a migration that exceeded the lowered quota failed too. And a growing component of over 512 MiB waited for as long as
that follower stayed nearly full, which made it worse than a dead one.

Spawns and migrations now wait, and the error is gone from the ABI. A `start` is held only to the configured quota. We first meant to
let it wait as well, but requests to an `Admin` are served in order, so the termination that would free the space would wait behind it.

| For a minority's disk | Verdict; only the last was built |
|---|---|
| Ignore it | The simplest rule. But a runaway would stop a node with a smaller disk within seconds. |
| Move its replicas | Does nothing for three nodes, and the operator can already drain it. |
| After each wait, allow 1/1024 of its free space | Every delivery completes, and a component whose size only fluctuates stops waiting. By calculation, a runaway needs about an hour for the last GiB. |

## A loop of upgrades

Each `start` could add 1 MiB at any usage, so a component that upgraded another in a loop filled a simulated disk. Throttling the
requester only delayed that. The allowance is now a total for the upgrades that components request. That alone would not protect a
disk smaller than the configured quota, so below 0.75 reserves on a majority, such an upgrade fails if it grows its target.

This is again an answer that depends on free space, but never on a minority's, and only after all other growth has stopped. The
alternative was to let the loop continue to half a reserve, where every client is refused. Waiting instead of failing needs a
termination that can overtake queued upgrades, which was not built.

## Space for compactions

Writing those rows at up to 140 MB/s left a backlog whose ordinary compaction needed 1.8 GB for a moment, which is more than
the reserve. A model reproduced it: twelve writers on a disk of 1 GiB took the free space to 0. We first blamed the unbounded level 0,
but counting the backlog as used space changed nothing, and the manifest showed no compaction above 150 MB. The cause was the scrub: it suspends the deletion
of obsolete files for 5 s at a time, so the inputs of all compactions in that time added up. It now reopens its view once the free space has fallen by a quarter
of what was available, or by 8 MiB if that is more.

A backlog can still exceed the reserve by itself, so RocksDB's estimate of it counts as used, and growth waits while it would not fit. No test shows that case. It is never subtracted from
the reserve, so it refuses no client. Stalling writes in RocksDB was rejected: it would block the threads that send heartbeats.
`replication/compaction_fills_disk` tests the scrub.

## What remains

The quota does not slow a component that only overwrites its rows. Whether such writes can build as large a backlog was not measured.

The manual asks for 4 GiB for each node because under heavy writes its log and uncompacted files alone take about 400 MB.
