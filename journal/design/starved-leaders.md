# Leaders on starved machines

## Problem

[The worst seconds of a run](storm-profile.md) coincided with steal time of 70 to 96% on a few VMs. Such a node still answers
heartbeats, so it keeps its shards.

## Options

| Signal | Verdict |
|---|---|
| Steal time from `/proc/stat` | Reasoned only. It misses throttling and other processes, and cannot be simulated. |
| Commit latency, or round trips between peers | Reasoned only. Overload raises both, so a busy shard would move in circles. |
| Gaps between the event loop's turns, with the thread's CPU time | Built. Overload uses CPU time, and starvation does not. |

The first rule needed stalls in over half of two consecutive ticks, because after a single stall there is nothing left to gain. The node then stayed
ineligible for 2 s, doubling to 32 s.

## Figures of the first rule

Nine 2-core VMs, `settlement` at scale 0.2 and 10,000 messages/s; the checker passed. Each fault hit the same node twice, 8 s
apart: first with handovers disabled, then enabled. Figures are the worst 1 s p99 in ms of the affected class, normally 15 to 35.

| Fault | Leader of | Disabled | Enabled |
|---|---|---|---|
| Stopped for 40 ms in every 48, for 4 s | a shared shard | 3,815 | 164 |
| | the hub | 96, throughout | 116, for 1 s |
| Stopped for 90 ms in every 96, for 4 s | a shared shard | 3,529 | 529 |
| | the hub | 275, throughout | 455, for 1 s; this one fell in the retry storm |
| 12 busy processes for 4 s | a shared shard | 5,754 | 315 |
| | the hub | 78, throughout | 79, for 1.5 s |
| Stopped for 40 ms in every 48, for 0.6 s | a shared shard | 97 | 137 |

Handovers began 0.4 to 0.9 s after the fault. They gain 7 to 23 times where the node can no longer keep up. Where it can, as the
hub's does at this load, they shorten the episode but raise its peak, because a starved node also hands over slowly. An episode that
ends just as it is detected gets worse. We kept the change.

That run had no handover for starvation outside these faults. In another, three real episodes on receivers of snapshots
caused one set of handovers. Real steal time was not reproduced at will, and the cost of the 5 ms timer was not measured.

Overload caused no flapping. `chain` offered 200,000 messages/s for 25 s to the same nodes, which served 70,000, and none reported
starvation.

## A share of lost time

The first rule left three gaps. In [a run on 80 machines](headline-runs.md), a shard returned to a starved node after 8 s. Stalls in less than half
of the time moved nothing, although they set the p99. And a slow network was not detected.

| Option | Verdict |
|---|---|
| A lower threshold and a longer cooldown | Reasoned only. On noisy machines all three replicas would be ineligible, and a severely starved leader would then stay. |
| Commit latency as the only signal | Reasoned only. A node that leads nothing has none, so it shows neither which follower is healthy nor when to return. |
| Round trips as the only signal | Reasoned only. Two followers exchange one packet a tick, so stalls that all three nodes have would be attributed to the leader. |
| One share from stalls and round trips, compared between nodes | Built: [the rule](../../docs/control-plane.md#leadership). It replaces the cooldown, and adds 9 bytes to a packet. |

A slow disk is not in the share, because a leader commits through its two followers without its own disk. The peak first halved in 15 s. In simulation, a
node with stalls of 30 ms in every 200 then got its shard back between episodes 10 s apart, so the runs below used 30 s.
A loaded node at first ignored its round trips. A review showed that it would then attract every leadership if all links were slow, so it now counts them up to their last unloaded value.

Twelve nodes on an idle 32-core machine ran `vatwork bench call --rate 4000 --distribution uniform --duration 20`. One node, with a twelfth of the calls,
got SIGSTOP and SIGCONT in three episodes of 2 s, 8 s apart. `1fc33d7` and `1c4198f` alternated three times, with the three faults on three clusters at once.
The checker passed. *Slow intervals* are those of 100 ms in which a call took over 15 ms.

| Fault | Rule | Handovers | Slow intervals | p99.9, ms | Worst 1 s p99, ms |
|---|---|---|---|---|---|
| Stopped for 30 ms in every 150 | first | 0; 0; 0 | 48; 47; 48 | 29; 29; 29 | 21; 22; 19 |
| | share | 1; 1; 1 | 7; 11; 9 | 10; 16; 14 | 22; 19; 13 |
| Stopped for 80 ms in every 100 | first | 3; 5; 3 | 9; 16; 10 | 61; 69; 62 | 62; 62; 66 |
| | share | 1; 1; 1 | 2; 2; 2 | 11; 13; 11 | 22; 43; 41 |
| One SIGTERM instead | first | 1; 1; 1 | 0; 1; 0 | 11; 12; 9 | 10; 12; 8 |
| | share | 1; 1; 1 | 1; 0; 2 | 10; 8; 12 | 11; 8; 14 |

- **Severe starvation costs two stalls**, and later episodes cost nothing. Mild starvation takes about a second to detect, so its first second is no better.
- **A handover by itself** delayed no call beyond 13 to 17 ms, before or after. These components have one row each, so cold caches are not measured.
- The new build also lets a new leader tell all of its node's clients, which before had to hear it from the starved node. That was not measured separately.
- No node reported starvation or transferred a leadership from the start of the measurement to the end of the clean-up, in three runs of `settlement` at scale 1
  with 15 or 80 nodes on that machine.
- Nor did any of 12 nodes in a minute of `call` at 1,500/s, on a 32-core machine with a load average of about 100.
- A later failback could fall into a hub's upgrade, when [moving its shard is costly](degraded-machines.md). So a dedicated shard first finishes its sweeps. That gain was not measured.
- The slow network is tested only in simulation.

## Real steal time

One run of `settlement` at scale 1 used 77 two-core VMs, which another cluster's set-up was loading too. Seven nodes reported starvation within 80 s. One was the
hub's preferred leader.

| The hub's leader | Hub callers' 1 s p99, ms |
|---|---|
| The preferred node, which had got the shard back 6 s after handing it over | 21 to 58, and 61 around its second handover |
| Its successor, in the storm | 31 to 36 |
| The same, in the clean-up | 10 to 15 |
| The preferred node again, in the wave of other upgrades; it handed over after 3 s | 44 to 62 |

So the share found the right node, but late, and the failback undid the gain. A node yields at 7%, and the leader's own peak can come within 4 points of that at
any time. [Steal time also follows load](hot-nodes.md), so a node looks healthy once it has yielded. The failback now waits for 90 s after the last such difference,
and the peak halves in 15 s again. Stalls count from 7 ms instead of 10, because a throttled VM stalls for 8 to 20 ms at a time. **These values were not measured separately.**

## Steal time in short stalls

[On 80 machines](where-the-time-goes.md#what-it-shows), six lost 38 to 49% of their time to their hosts, committed two to three times slower, and reported nothing, because their stalls were under 7 ms. So the share now also
takes the steal time of `/proc/stat`, which we had rejected as the *only* signal. It counts as a fraction of the time in which the cores had work, because that fraction depends little on the load, and only beyond 25%.
Single calls' p99 fell from 35 to 17 ms, in one pair of runs.

The first version took no reading in a tick with under six packets. A test showed that a spare voter then looks healthy, and attracts the leadership. Now any message causes a reading.

**It has a cost that is not solved.** A successor is chosen without regard to its load. Where a tenth of the machines lost over a third, a `lifecycle` run had 27 to 39 handovers, and some hubs' machines then
served 5,000 deliveries a second instead of 3,700, and refused trades. Those machines were not run without the rule.

## Details as of 0.4

Since 0.5, [the choice of a successor considers load](leader-choice.md).

Each node also measures the share of the last second that it lost to its machine. Its own load does not count.

| Cause | Lost time, up to 50 ms for each sample | Not measured |
|---|---|---|
| Steal time, CPU throttling, other processes | Each stall of the event loop or a worker, beyond 7 ms | Under 200 packets and requests a second |
| Steal time in shorter stalls | The stolen share of the time in which the cores had work, beyond 25% | A node that gets only heartbeats |
| A slow network | Every 150 ms, the round trip to most of its groups' nodes, beyond 20 ms | Over 7 MB/s between nodes |

Its packets report the peak of that share, which halves in 15 s. At 7%, a node logs `node is starved`. It hands each
leadership to the eligible follower with the lowest peak, once its share is 7% plus twice that peak. So a condition that
all replicas have moves nothing. A node with a thread that uses over half of a core keeps its leaderships.

Leadership returns to the preferred leader about 4 s after that node is back, once it has been eligible for 1 s and no learner
is catching up. The delay doubles, up to 2 minutes, each time that the same process loses it again. It also waits until 90 s after
that node's peak last exceeded the leader's by over 4 percentage points, and the leader logs `postponing failback`. A dedicated shard first finishes its rejections and clean-up.
