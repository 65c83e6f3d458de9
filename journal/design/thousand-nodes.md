# 1,000 shards and 1,000 nodes in release 0.4

**1,000 shards cost 1.1 to 1.2 times as much as 80. 1,000 nodes do not meet that target, and their first limit is opening connections.**
These runs were exploratory, one of each. [The release's proof](release-proof-0.4.md) has those of the final build.

## 1,000 shards on one machine

80 nodes of `a14fe58f` shared an otherwise idle VM with 32 cores, with default settings, and so with automatic placement. The checker passed in each run. Cells are 80 shards → 1,000.

| | CPU per trade or message, ms | Packets | Trades' median, ms | Their worst 1 s p99 |
|---|---|---|---|---|
| `lifecycle --rate 500`, with upgrades | 14.2 → 16.9 | 41 → 45 | 7.2 → 7.8 | 19 → 18 |
| The same, with node 1 killed and another paused for 5 s | 13.9 → 16.7 | 41 → 45 | 6.8 → 7.6 | 21 → 31 |
| `settlement --scale 0.5 --rate 5000 --cross-market 0.1`, with the hub's upgrade | 2.6 → 2.9 | 5.5 → 7.1 | 24 → 28 | 275 → 60 |

All idle nodes together took 0.24 to 0.33 cores with 80 shards, and 0.37 to 0.44 with 1,000. Creating the components took three to six times as long.
The growth is in each turn's visit to all of a worker's replicas and kernels. With 25 and 50 led shards on each node, and a load average of 75 to 210 from other work, `lifecycle` fell behind by 16 and 57 s in two of three runs,
and in neither of two with 80 shards. That was not separated from the other work, and those visits were not changed.

## The question for more machines

1,000 nodes on that VM formed in 20 s, and took 5 to 6 cores when idle. At 500 `lifecycle` trades/s they saturated its cores and its one disk, and neither workload finished.
So it cannot say whether a trade costs more with 1,000 nodes than with 80, whether the collapse is the product's, or what the loss of a machine does.
Twelve machines of 8 cores, with 83 or 84 nodes each, are three times those cores and twelve disks.

## 1,000 nodes on twelve machines

Each machine was a failure domain. The builds were `a14fe58f` and one of about `54a3e629`, without link-time optimization. **Three to five machines lost 40 to 80% of their time to their hosts,** and replacing three only changed which.
So the latencies show little. The checker passed in each `lifecycle` run.

| `lifecycle --rate 500` | CPU per trade, ms | Packets | Median; worst 1 s p99, ms | Missed deadlines |
|---|---|---|---|---|
| 80 nodes | 18 | 34 | 35; 117 | 0 |
| 1,000 nodes | 86 | 134 | 99; 10,505 | 1,401 |
| After replacing three machines | 65 | 107 | 37; 2,048 | 14 |
| The same without relays | 62 | 99 | 79; 2,532 | 38 |
| With the change to relays below, and 15 s of warm-up instead of 2 | 63 | 93 | 60; 2,534 | 52 |

An idle node took 0.9 to 1.6% of a core and sent 18 packets a second, which at this rate is about 25 ms and 36 packets for each trade. The remaining 57 packets are 1.8 times those of 80 nodes.

`settlement --scale 0.25 --rate 2500` ran twice, and lost a machine silently during the hub's upgrade. Both runs served their whole measured period, and the waiters had resubscribed after 13 and 7 s.
**Neither finished, so the checker did not run.** The audit closes every contract at once, which needs connections between about half of all pairs of nodes. That saturated every machine, and we stopped the runs after about 190 and 80 s of it.

1. TLS handshakes took about a third of the CPU time, and established connections reached their timeout of 3 s. Each was dialed again.
2. Leaders stepped down for lack of a majority, several hundred times on each machine.
3. Each change of leader is announced to several hundred peers, which query three replicas each. One machine sent about 55,000 packets a second, and proposed ten entries.

The loop needs a node to be short of CPU time, and here each had a tenth of a core. [With a core for each](thousand-machines.md), an earlier build finished the same phase in 304 s. A change of leader still costs packets in proportion to the nodes.

## Two changes

| Finding | Change | Gain by itself |
|---|---|---|
| The certificates use P-256 to keep handshakes cheap, but the key exchange was P-384: this version of rustls prefers it. | A node offers its peers only X25519. | Forming 30 local nodes took 360 ms in *ring* instead of 822, with the unchanged handshakes of clients. |
| A slow hub suspects its relays after 50 ms, and chose new ones at the next tick. Each connected to its 31 peers, whose routes were reset. One hub did that about 190 times in one run. | The group of a silent relay gets direct frames for 5 s. | The machine with the most such resets had 1,180 instead of 2,082 and 10,555. CPU time and latency did not change beyond the noise. |

## Wrong guesses

- We first blamed relays for the cost, because their lines filled the logs. Without them it fell by 4%.
- The first change only put X25519 first in the list. The server chooses by its own ranking, so it asked for a second hello with P-384. The second `settlement` run had that change, and the same profile.
- Replacing the machines with the most steal time did not help.
