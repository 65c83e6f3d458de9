# Scaling to 80 machines and 360 nodes

The nodes are 2-core VMs (AMD EPYC, 8 GB), and the generators 8-core VMs. Their traffic passes through tunnels that
use the VMs' own cores: on one node, the tunnel took about as much CPU time as the node's process. An idle HTTPS round
trip took 2.2 to 4.0 ms, so one call, with two round trips and a sync, took 7.6 to 8.1 ms on an almost idle cluster.
Every figure is one run, and passed the checker unless stated.

## The hub upgrade on 80 machines

`bench settlement --duration 30` at scale 1 and 25,000 messages/s. Brackets hold the same figure before the upgrade.

| Commit | Hub references | Generator machines | Bystanders' worst p99, ms | Hub callers', ms | Pause, ms | Storm, s | Clean-up, s |
|---|---|---|---|---|---|---|---|
| `5714c58` | transient | 4 | 41.6 (21.5) | 46.3 (34.1) | 2.0 | 18.0 | 39.7 |
| `5714c58` | transient | 1 | 43.1 (30.7) | 71.3 (42.9) | 1.6 | 16.0 | 38.0 |
| `5714c58` | durable | 4 | 23.1 (26.4) | 63.4 (37.8) | 1.9 | 16.3 | |
| `cd6d426` | transient, hub's leader stopped during the storm | 1 | 57.0 (31.7) | 1,088 (31.4) | 2.3 | 17.7 | 47.9 |

In the last run, calls were served again after 1.12 s, and p99 was normal after 1.4 s.

A wrong guess: a median of 11 ms on 80 nodes, against 7 ms on 20 at the same load per node, was first blamed on a change to
replication. Most of it was the single generator machine. With four, the bystanders' median was 7.9 to 8.4 ms.

What limits the missed targets:

- **Latency.** The worst second before any upgrade is already 21 to 26 ms. The cause of the rest, with transient
  references, was not profiled.
- **The storm.** Waiters resubscribe at 13,000 to 14,000 a second. The hub's node uses 75% of a core before the upgrade, for only
  2,500 calls/s in 700 commits/s. That the rest of its core limits the storm is likely, but was not confirmed.

## Reserving nodes for a dedicated shard

Balancing reacted only to measured rates, which do not predict an upgrade. So the hub's three nodes could lead other shards: 3
of 80, which is more than the 1% that sets a p99. A dedicated shard now weighs five shared ones, and on 80 nodes the others leave
its nodes within 2 s. The gain was not measured by itself. The cost is that a few nodes lead two shards. With an idle dedicated
shard present, peak `chain` throughput was 42,000 to 44,000 messages/s on 10 nodes and 57,000 to 72,000 on 20, against
63,000 and 92,000 without one, on a later build.

## Peak throughput

`--scale 0.25 --distribution uniform`, 400 calls in flight per node, 5 s, commit `5714c58`:

| Nodes | Generator machines | `chain` messages/s | CPU µs per message | `call` messages/s | CPU µs per message |
|---|---|---|---|---|---|
| 5 | 1, shared with the next | 46,000 | 91 | 86,000 | 43 |
| 10 | 1, shared | 63,000 | 116 | 192,000 | 39 |
| 20 | 1 | 92,000 | 148 | 157,000 | 74 |
| 40 | 2 | 152,000 | 168 | 153,000 | 139 |
| 80 | 4 | 312,000 | 161 | 182,000 | 213 |

`chain` loses efficiency until each frame has a packet of its own (0.11 packets per message on 5 nodes, 0.73 on 40), and then
scales linearly. `call` stops scaling at 10 nodes. From 20 on, the nodes' processes use about half a core each and their
batches shrink, while the generators' CPU per call rises from 11 to 47 µs. That points at the generators or their connections.

It was their connections. With every generator thread connected to every node, a thread has only a few calls in flight to each, so
each call takes its own packets through the generator's tunnel. On 79 nodes the median was 5 ms at the nodes and 106 ms at the clients.
With `--partition-by-shard`, the same threads make the same calls over one or two connections for each node, and `call` scales almost linearly.

| Messages/s, four generator machines | 5 nodes | 10 | 20 | 40 | 79 |
|---|---|---|---|---|---|
| `call`, partitioned | 109,000 | 201,000 | 470,000 | 993,000 | 1,742,000 |
| `call` | 89,000 | 81,000 | 133,000 | 221,000 | 270,000 |
| `chain` | 39,000 | 25,000 | 55,000 | 180,000 | 316,000 |

These runs used the build of [the headroom runs](headroom.md), while another cluster's audit loaded some of the machines, probably saturating one. One slow
node holds up every thread of an unpartitioned closed loop, but only one thread of a partitioned one, so the ratio overstates the cost of the connections. That
may also be why `chain` is slower than above on 10 and 20 nodes, because the code is not slower. `9cbdc53` and a build
near `e0adbff`, without link-time optimisation, alternated on one 8-core VM that ran every node and two generator threads:

| `9cbdc53` → later | Thousands of messages/s | CPU µs per message | Packets per message | Syncs per message |
|---|---|---|---|---|
| `chain`, 5 nodes | 100; 109; 110 → 126; 120; 113 | 50 → 45 | 0.08 → 0.11 | 0.042 → 0.052 |
| `chain`, 10 | 103; 109; 113 → 139; 138; 152 | 62 → 47 | 0.15 → 0.10 | 0.043 → 0.025 |
| `chain`, 20 | 109; 96; 93 → 105; 112; 109 | 72 → 62 | 0.24 → 0.19 | 0.043 → 0.044 |
| `call`, 20 | 109; 103; 107 → 135; 115; 119 | 49 → 42 | 0.09 → 0.07 | 0.061 → 0.049 |

The costs are medians. One figure was worse: the p99 of `chain` on 20 nodes was 536 to 913 ms, against 419 to 523.

## Ten times the load

Scale 10 was [run later](headroom.md). Its rate of 250,000 messages/s was first run on the state of scale 1, with durable references and resolvers, so
without a storm. The 80 nodes completed 235,000 messages/s at 230 µs, 0.72 packets and 0.22 syncs each. The median was 52 ms, but
p99 was 15 s: the hub's callers (median 3.5 s) and some bystanders fell behind. The bystanders are probably those of the most
active accounts, since Zipf gives one account about a tenth of the calls.

A first attempt does not count. A machine was lost while the sessions closed, and a resent `Close` failed the run, which has since
been fixed. In that attempt the median node's process used 60% of a core, and the hub's 116%.

## Many nodes

| Cluster | Idle CPU per node, median / maximum | Idle MB | Connections after formation |
|---|---|---|---|
| 80 nodes on 80 machines, two runs | 0.59% / 1.04% and 0.83% / 1.59% | 31 / 33 | 9 / 79 |
| 360 nodes on 45 machines | 0.51% / 0.98% | 31 / 42 | 10 / 359 |

The maxima of memory and connections are the control leader's, whose connections from formation close after 60 s. All 80 nodes
were ready within 3 s of the first start. After a `settlement` run, an idle node still holds about 110 MB.

The 360 nodes ran `settlement` at scale 1 and 5,000 messages/s, with `spare_append_delay_ms = 10`, and one machine with 8 nodes lost
power in the warm-up. The median node had 80 connections under load and the hub's had 359. Creating 6,000 components, with every
module download from the control leader, took 23 s. Neither connections nor downloads limited the run, so relays and wide
copysets were not built.

Eighty processes on one 8-core machine also passed at 5,000 messages/s, with a median of 38 ms and a p99 of 765 ms.
