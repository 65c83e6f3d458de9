# Other traffic shapes, and why a busy hub collapses

## The problem

Every headline figure came from one shape: a hub in a dedicated shard, called by a few pooled sessions, and trades within one market.
Other workloads on the same machines were reported to stall for 4 to 74 s. We had no way to run them with the checker.

## The workloads

| Decision | Alternative | Why |
|---|---|---|
| `fan-in` and `noisy-neighbor` reuse the counters' streams, with chains that may share a tail | A history format of their own | The checker then verifies order and exactly-once delivery at the hub for each of its 3,000 callers, through the upgrade. The earlier experiment had altered `chain` by hand, and could not be checked. |
| Bystanders in the offenders' two shards have their own classes, and the figure is the worst class's | One class | On 80 shards they are 2.5% of the bystanders, and calls over the offenders' channel 0.03%. A p99 over all would hide both. |
| Each offence is a fixed amount of work, and its duration is reported | A fixed duration | Otherwise starving the offender would look like isolation. |
| A cross-market account approves one more contract, and is listed in that market | Approving every contract everywhere | That would multiply the 200,000 waiters by 25. This adds 2.5%. |
| With `--session-count`, a firm imports only what its accounts use | Every root in every session | 1,000 sessions would hold 6 million references. |
| The hub of `fan-in` is upgraded to the same module | A second version | `settlement` already measures compilation. |

Modules from the current SDK need current nodes. To give these workloads to version 1, cherry-pick `dd99877` onto `b6abed9` and build that.

## Version 1 on 80 machines

Two cores each, four generators, the plain build. **Every row is one run**, and each run put the hub on another machine, whose speeds differ up to twofold.
So only large differences mean anything. The checker passed in every run that has figures.

`fan-in --waiters 200000`, with steps of 4 s before the upgrade. Two switches were patched in for the experiment. *No marks* turns off congestion marks and sender
throttles. *Spacing* makes every node hold packets that have nothing but frames, as a hub that sets its senders' batching interval would.

| Variant | p99 through a component at 3,000; 6,000; 9,000; 12,000 hub calls/s, ms | Hub calls/s in the upgrade | Callers' worst p99, ms | Storm, s |
|---|---|---|---|---|
| Default | 42; 249; 5,587 | 4,800 | 15,592 | 15.2 |
| Default, no steps | | 9,000 offered, 6,300 served | 100,660 | 91.3 |
| Dedicated shard | 51; 822 | 2,400 | 395 | 11.9 |
| No marks | 44; 314; 6,550 | 4,800 | 114 | 8.8 |
| Spacing of 15 ms | 42; 47; 72; 302 | 4,800 | 10,593 | 11.0 |
| Both, 15 ms, no steps | | 9,000 offered | | Unfinished after 180 s |
| Both, 40 ms | not run; not run; 106; 509 | 7,200 | 1,567 | 17.1 |

The hub's machine, sampled from `/proc`, of 200% for its two cores:

| | TCP segments/s in, out | Shard's thread | Idle | Stolen |
|---|---|---|---|---|
| Default, 3,000 calls/s | 16,000, 16,000 | 39% | 67% | 2% |
| Default, 9,000 offered | 24,000, 28,000 | 56% | 25% | 22% |
| Spacing of 15 ms, 9,000 | 19,000, 21,000 | 52% | 48% | 2% |
| Spacing of 40 ms, 9,000 | 10,000, 12,000 | 42% | 79% | 2% |

## Causes

1. **Packets set the capacity.** The hub's machine receives 3 to 5 segments for each call. The node's threads use about 65% of a core at saturation; most of the rest is
   the network, which is a tunnel on the same cores. Spacing alone doubled the sustained rate, and removing the marks changed nothing.
2. **Admission turns a storm into an outage.** At a rate that the hub sustains, the marks took its callers' worst p99 from 114 ms to 10 or 15 s. Retries fill the queues that the marks
   measure, so calls are refused, and a refused call comes back. The run without steps counted 16 million refusals for about a million calls.
3. **Retries starve once the hub is saturated.** By the code, they get one turn in eight, and their queue delay slows the sweeper; we measured 2,200 a second. Removing the marks then makes it worse, since nothing
   is shed: that run never finished. So the marks need a replacement, not a deletion.
4. **Batching is not enough for 30,000 calls/s.** With 40 ms the packets fell by half again, yet the limit stayed near 12,000 calls/s, with the thread at about 70% of a core: some 55 µs a call. We did not
   profile that. Each call updates a random one of a million entries, so row misses are the first suspect.

A wrong guess: we expected a dedicated shard to help. It did not, because a dedicated leader never enters saturation mode, and its neighbors were not the cost.
Another: with 15 ms, 80 peers can send at most 5,300 small packets a second, but the machine still received 19,000 segments. Acknowledgements, clients, appends and urgent packets are not spaced. [Two thirds were the tunnel's own](fan-in.md#the-unexplained-segments).

`noisy-neighbor` at 25,000 calls/s. The quiet figure was 114 ms, probably because the set-up had just ended. The largest node reached 553 MB.

| Offence | Duration, s | Bystanders' worst p99, ms | Refusals |
|---|---|---|---|
| `shared-rejection` | 20.3 | 6,193 | 82,900 |
| `local-waiters` | 15.9 | 113 | 0 |
| `batch` | 11.2 | 6,560 | 126,048 |
| `send-blobs` | 26.8 | 22,828 | 130,194 |
| `write-blobs` | 4.9 | 1,833 | 14,354 |
| `shared-result` | 131, in another run that we stopped | | |
| `large-results` | 19.1 | 17,593 | 307,714 |
| `amplifier` | 19.8 | 18,449 | 86,145 |
| `termination` | 42.1 | 12,010 | 144,770 |
| `looping-start` | 0.4 | 76 | 0 |
| `rewriting-start` | 1.6 | 48; the offender's own callers waited 1,544 | 1,215 |

A backlog can outlast the 2 s between offences, so a row may include some of its predecessor's. `local-waiters` did not reproduce the refusals that were reported for it at 2,000 calls/s; the neighbors here get 1,500 over two shards.

`settlement` with the hub in an ordinary shard: the storm took 18.0 s, and the worst p99 was 241 ms for trades, 239 for the hub's callers, 131 for bystanders and 228 for those on the hub's node.
