# A hub's packets, and bulk data on a link

## Problem

[A hub called from all 80 shards](traffic-shapes.md) fell behind at about 6,000 calls/s, with its machine saturated by packets. The earlier remedy, *saturation mode*, started at
800 packets/s, which fits one kind of machine. It also slowed only the busy node's own packets, and half of a hub's are inbound.

The goal was 30,000 calls/s at a p99 of 50 ms. **It was missed.** Packets are no longer the limit, but [the hub's thread](#what-limits-a-hub-now) is.

## Method

80 two-core VMs and four generators ran `fan-in --on-refusal drop --ramp ...` in steps of 3 s, with the hub in a given shard and a new cluster for each run. The variants of each comparison were one build
with switches, and alternated. Those builds precede the new admission rule and the inbox bypass. The checker passed in every run. Latencies are those of calls through a
component, and omit dropped calls. The steps are short and the VMs noisy, so p99s vary severalfold between runs.

## The unexplained segments

With frames 15 ms apart, the hub's machine had still received 19,000 TCP segments/s. Counting by socket showed that **two thirds are the network tunnel's own**: it runs over TCP,
so `/proc/net/snmp` counts each of our segments, its carrier, and the carrier's acknowledgement. At 4,000 calls/s without batching, per second:

| | Data in, out | Bare acknowledgements in, out |
|---|---|---|
| Peers | 4,700, 4,000 | 1,400, 760 |
| Clients | 580, 450 | 130, 160 |
| Other sockets | 6,900, 12,800 | 8,900, 4,900 |

We had suspected acknowledgements. They are a fifth of our segments, and up to a third of the inbound ones with a long interval, probably because Linux delays one for only 40 ms. Relays remove most of them.

## Two designs

**Intervals** (`803e6e5`). Each packet that holds only frames adds its cost to a leaky bucket, whose level is advertised in every header as the time to leave between such packets. There is no tick in that
loop, so it reacts within a storm's first milliseconds. The node spaces its own packets by half as much, so that a call waits once and not twice. Background frames have a second bucket.

**Relays** (`762a443`). The hub divides its peers into groups of about the square root of their number, and exchanges each group's frames through one member.

Cells are p50 / p99 in ms. There are three runs of each, the first on a slower machine. A cell is marked * if the hub served less than 90% of the rate.

| Hub calls/s | 1,000 | 4,000 | 8,000 | Most served |
|---|---|---|---|---|
| Neither | 18 / 34; 15 / 27; 16 / 27 | 66 / 1,080*; 16 / 36; 20 / 48 | 38 / 458*; 41 / 757*; 55 / 1,266* | †; 8,400; 5,900 |
| Intervals | 16 / 44; 16 / 28; 17 / 27 | 42 / 222; 23 / 55; 24 / 79 | 86 / 945*; 46 / 405; 50 / 336 | 8,600; 12,800; 11,500 |
| **Intervals and relays** | 16 / 75; 15 / 28; 16 / 28 | 23 / 111; 19 / 38; 19 / 43 | 36 / 437; 21 / 45; 31 / 363 | 11,700; 14,700; 11,700 |

† The hub's node found itself starved and handed the shard on, twice. The third machine served 13,000, with a quarter of a core stolen.

At 8,000 calls/s on the faster machine:

| | Hub's peer segments/s, in and out | Its interval, ms‡ | Stolen, % of a core | Median machine's idle time, of 200% |
|---|---|---|---|---|
| Neither | 13,300; 11,500 | 0 | 15; 12 | 146; 152 |
| Intervals | 7,200; 6,300 | about 50 | 6; 8 | 155; 154 |
| Intervals and relays | 8,900; 6,300 | about 8 | 7; 6 | 142; 146 |

‡ From the slower machine's log.

**Both are kept.** An interval alone keeps the packet rate flat by growing with the number of peers, so 80 peers already reach its limit of 60 ms. Relays without any interval were not run: a relay has nothing to
merge unless it waits. Relays cost the average machine about a tenth of a core, so a node uses them only once its interval exceeds three round trips. At 1,000 calls/s neither mechanism changed the median.

We expected relays to lose capacity, because the hub's kernel then gets each shard's calls in more and smaller segments. They did not.

## Which measure of load

| Option | Verdict |
|---|---|
| Packets may take 15% of a core, at the measured CPU time of a write | Built first, and it did nothing. We had assumed 35 µs; a write took 6 to 14, and least when the machine was saturated. The tunnel does the rest in another process. |
| 2% or 4% of a core | No collapse, but relays and lightly loaded hubs batched too: a median of 25 ms at 1,000 calls/s with relays, against about 20. |
| The thread's utilization alone | Reasoned only. It was 32% at 1,000 calls/s and 45% at 4,000, when the machine was nearly full. |
| **10% of the spare time** of both the thread and the machine, and of at least a quarter of a core | Kept. An idle relay then has three times a saturated hub's budget. |
| 5% of that | One run: 32 / 168 at 8,000 calls/s, and medians of 48 to 66 ms beyond, against 35. No more capacity. |

The share is still a constant that was chosen on one kind of VM. The rate that follows from it scales with a machine's speed and load.

## Tried without a gain

One run each, with intervals at 2% of a core, on one machine.

| | At 4,000 calls/s | Most served | |
|---|---|---|---|
| Unchanged | 47 / 85 | 11,300 | |
| Shards on their own thread (`worker_count = 2`) | 55 / 101 | 9,600 | Sockets and TLS are only 16% of a core, and no core is free. With three or more, they already have their own thread. |
| Pipeline depth 1, and the spare follower's appends 15 ms apart | 49 / 86 | 12,100 | What saturation mode did. It raised every bystander's median from 5.8 to 7.3 ms, so it was deleted with that mode. |

## The hub's storm

`settlement` at 25,000 messages/s, with the hub in an ordinary shard. Two runs each, on two machines; worst 1 s p99 in ms.

| | Storm, s | Hub's callers | Bystanders | Trades |
|---|---|---|---|---|
| No batching | 17.4; 9.8 | 83; 42 | 31; 18 | 103; 82 |
| **Intervals and relays** | 10.5; 7.3 | 78; 36 | 59; 22 | 98; 113 |
| Background frames can start a tree too | 8.7; 15.3 | 31; 46 | 23; 68 | 90; 144 |

**These differences are noise.** The storm's window already makes large frames, so the hub had only about 2,000 peer segments/s each way in every variant. In the logged samples no node had a foreground interval, and the
hub's background interval was nearly always below 6 ms. Its thread, at 70% of a core, is the limit there too. The last variant was dropped, because it can only add a hop to trades.

## A lost relay

Relays keep no state, and channels repeat lost frames. Only the detection was to be designed. These figures are simulated, at 8,000 calls/s.

| Fault | Detection | Slowest call, ms | Without that detection |
|---|---|---|---|
| The relay's machine is lost | A probe after 25 ms of silence; suspended after 50 | 65 | Over 100 |
| The relay reaches the hub but not its group | No frame back from the peer for 300 ms | 301 | The whole fault |

A wrong suspicion costs one retransmission. A few occurred on the VMs, nearly all while `settlement` closed every contract. The randomized simulator's clusters are too small to form a tree under load, so a sixth of its processes always act as hubs. Of 3,000 seeds, 325 suspended a relay and 386 a peer, and all passed.

## Bulk data on a link

A link was one FIFO, with up to 32 MiB in front of the socket's own buffers. Only the last option was built.

| Option | Verdict |
|---|---|
| A second connection for large messages | A group's appends must keep their order, so a busy group that had one large entry would never return to the first. |
| A priority queue above `TCP_NOTSENT_LOWAT` | It leaves the queues of the network and of proxies, and the simulator could not run it. |
| A window of unacknowledged bytes in the host, and streams that take turns | The limit starts at 128 KiB, and grows while round trips are within 10 ms of a [base](#jitter). |

On simulated links of 100 Mbit/s, three uploads of 4 MiB delayed other groups' calls by 337 ms without the window, and by less than 70 with it. A single link, with one long message:

| Mbit/s; round trip, ms | Transfer, s | At the link's speed, s | A small message's longest wait, ms |
|---|---|---|---|
| 20; 30 | 4.04 | 4 | 128 |
| 100; 1 | 4.01 | 4 | 44 |
| 300; 80 | 2.22 | 1.68 | 66 |
| 1,000; 1 | 0.50 | 0.50 | 23 |

So a small message still waits for about two windows. The cost is a slow start on a distant link.

On three VMs, `hub` with arguments of 300 KB served 232 and 211 calls/s, against 217 and 195 before the window and the kernel's new scheduler and flows. Saturated `chain` served 25,900 and 23,700 messages/s with
the packet budget, and 24,100 and 33,900 without. Those runs had different seeds, and no node logged an interval, so that is probably noise.

### Jitter

The base was first the shortest round trip, and every measurement above had a constant delay. A review added jitter, which a busy peer causes as well as a network. One short sample then made all others
count as a queue, and the window stayed near its minimum. Cells are a transfer's time as a multiple of the time at the link's speed, with up to 30 ms of jitter, in a model of the window alone.

| Rule | 1,000 Mbit/s, 1 ms | 300 Mbit/s, 80 ms | |
|---|---|---|---|
| The base is the minimum | 6.8 | 13.9 | |
| The limit shrinks only after 100 ms without a short round trip | 2.2 | 6.4 | In-order delivery makes every packet of a large window late. |
| The target grows with the variation between samples | 3.2 | 2.2 | The link's own queue varies too, so the queue doubled on slow links. |
| The base falls by 1/32 of the difference | 1.6 | 2.1 | |
| **The second and the fourth** | 1.5 | 1.5 | Only packets sent at the minimum limit may raise the base. |

The real outbox now needs 1.5 to 2.6 over 40 seeds, and an empty replica receives 32 MiB over that long link in 2.3 s, against 2.1 without jitter. The cost is a small message's longest wait behind
bulk data on slow links: it was 88 ms at 20 Mbit/s, and 33 at 100.

The review also found that a packet that needed no reply started the stall timer, so a backlog that began 10 s later could be dropped at its first tick. It suspected, wrongly, that streams break an
order between maps and responses (maps are pulled), and that a relay delays the detection of a dead leader (its 300 ms count toward the peer's timeout).

## What limits a hub now

At 11,000 calls/s, the hub's thread used 71% of a core, or 65 µs a call, and 30,000 needs about 25. Its profile is flat, in percent of a core: the kernel 15, of which its row cache is half; the operating system 14;
RocksDB's reads 10; guest code 6; the allocator 5; copying 4; write sets 3; the runtime and TLS 3; the host 2. No machine's idle time fell below about 25%, probably because of its host's quota.
