# A termination delays the shard that its waiters have moved to

**Fixed in 0.5,** by [one bounded share for all flushes](../design/system-share.md), together with the changes to leaderships and admission. `busy_component_keeps_its_service_rate_during_a_termination_whose_waiters_have_moved`
failed without it: a busy sibling kept 0.31 of its rate, and now keeps 0.68. It replaces the expected failure, which counted items and not the stall; moved waiters still send 8 items each for a shared proof, against 2.
Two runs of `56fb9844` on 80 machines had no refusal, and no call over 173 and 121 ms in the whole measured period, with its terminations. A market's worker is still 70 to 99% busy for 0.2 to 0.4 s.

The rest of this entry describes 0.4. The changes below removed most of the estimated work in a kernel test, and we closed the issue on that alone. That was wrong: on 80 machines, `43ed1bef` still stalled calls for 2.6 s. The last section also has two other stalls.

On 80 machines, `settlement` with automatic placement ends by terminating ten contracts, each with about 200 waiters of about 80 watches. Other calls to those markets then took up to 2.8 s, against 0.14 s spread and 0.25 s with `near`.
[Grouping the probes](../design/moves.md) did not cure it. The delay has two parts.

## A burst of 0.4 to 0.8 s

Each waiter flushes all its watches before it gets a proof. Spread waiters do that in 80 threads, and the waiters of a market in one. A waiter that has not moved shares the round trips of its probes in its own shard, and sends nothing for a private proof.
A moved one sends every watch to its former host, even for a private proof. Its group makes a round trip from there to each holder, one of which is the market's own shard.

| Items until 40 waiters have the proof and the rejection, in a kernel test | Never moved | Moved |
|---|---|---|
| 20 watches each, and a shared proof | 162 | 575 |
| 40 watches each, and a shared proof | 162 | 609 |
| 40 watches each, and a private proof | 4 | 289 |

The last two rows are from a variant in which the contracts had moved too. The items grow with the waiters, and their contents with the watches. On 5 local nodes at scale 0.08, with 89% of the messages local, one termination added about 170 ms to one worker. Its 278 samples had no hot function: 27% were in RocksDB, and the rest in
maps, copying, decoding and the kernel. They lack callers, so **the flushes' share of the burst is not measured.**

## Refusals and back-off, up to 2 s more

| Run on 80 machines | Refusals for overload after the first termination | Slowest call, ms |
|---|---|---|
| `near` | 0 | 247 |
| Automatic, single probes | 0 | 651 |
| Automatic, single probes | 42, by one node | 1,926 |
| Automatic, groups | 54, by one node | 1,979 |
| Automatic, groups, every trade across markets | 4,524, as the generators count them | 2,835 |

In the fourth run, no worker was saturated after 1.1 s. The node that had refused calls was almost idle from then on, and still received calls and delivered messages at 1.7 and 2.5 s, although the load had ended at 0.6 s.
So the slowest calls waited in the client. The benchmark doubles its delay with each refusal, up to 1 s, and counts that as latency. That explains the tail, but no single call was traced, and the cause of the refusals was not recorded.

## Not the cause

- Repeated probes: in the kernel test, twice the watches take about the same items.
- A flush that waits for a timer: the variant ends within 17 rounds.

## The cause

Counting items was a wrong guess. The work of the market's shard showed the cause at once. A kernel test had 200 waiters of 80 watches from 40 former hosts, and an empty cache, as after an idle period.

| Estimated work of the market's shard, ms | Never moved | Moved | Bytes in all frames, moved |
|---|---|---|---|
| Private proof, before | 92 | 183 | 554,000 |
| With one query for each former host | 92 | 96 | 24,000 |
| And without reading the promises of unserved watchers | 28 | 32 | 26,000 |
| Shared proof, before | 225 | 162 | 1,769,000 |
| With both changes, and without the groups' round trip to the market | 179 | 148 | 1,086,000 |

Each row is one deterministic run. The two "before" rows emulate the old probes with a temporary switch in the new code, and include its queries. The thread's CPU time was within a factor of 2 of the estimate, on a loaded machine.

The contracts of `settlement` use only the resolvers of private calls, by their source code, so their proofs are private. A waiter that has not moved then sends nothing. A moved one read the proxy of each watch, and sent
them all to its former host. For a shared proof it always was cheaper than one that has not moved, although it sends more items, because its former host examines the records.

| Option | Verdict |
|---|---|
| One query to each shard with records, answered behind its outcomes and with its settled promises that are still queued | Built, in `ordering/record_queries.rs`. A private proof implies that its results are in their records, so only the way from there is left to flush. |
| A group leaves behind its own shard's results, which counts as the round trip to that shard | Built. Any item that leaves a holder after the flush has begun proves as much as a round trip. |
| The index of watches reads a promise only for a join that has a result | Built. It halves the reads of every first flush, moved or not. |
| All flushes of a shard share one item for each former host | Not built. It would make a waiter wait for another one's holders, unless the groups stayed separate inside the item, which saves nothing. |
| All flushes of a shard have one share of its thread, or admission ignores their backlog | Not built. Both leave the work. |

Tests: `termination_costs_the_shard_of_its_waiters_little_more_if_they_have_moved_there` and `frames_of_a_private_proof_do_not_grow_with_the_watches_of_moved_waiters`.
The [order oracle](../design/order-oracle.md) passed 4,000 seeds with moves. Directed tests fail if the answer skips the flow queues, lists nothing, or ignores a long settlement queue, and if a group skips its own shard's flow queues.

## The two runs of `43ed1bef` on 80 machines

**The 9.7 s stall was not started by a termination. The 2.6 s stall probably was.** Only the second run has metrics and thread times. The first has logs, and CPU states every 2 s. No call was traced, and no stack was sampled.

### Measured: 9.7 s, in the second run

The stall began at 207.6 s of the run, during the wave of upgrades. The terminations began at 211.1 s. From 207 s on, the shards refused 1,084 calls. Node 8 refused 1,061 of them, for all three shards that it led on one worker thread:
666 for shard 8, 340 for shard 60 and 55 for shard 34. The causes were `downstream_queue` (591) and `target_queue` (470).

| Seconds of the run | Phase | Node 8's steal time, % | Its worker: busy, % | Running, % | Its refusals |
|---|---|---|---|---|---|
| 125 to 140 | Settling, mostly two shards | 9 | 73 | 46 | 0 |
| 145 to 165 | Settling, three shards | 33 | 96 | 56 | 2,651 |
| 165 to 182 | Settling, then measuring | 47 | 80 | 43 | 55 |
| 182 to 206.8 | The hub's upgrade and retry storm | 38 | 99 | 55 | 336 |
| 206.8 to 211.1 | Wave of upgrades | 53 | 95 | 43 | 363 |
| 211.1 to 215.2 | Terminations | 52 | 100 | 53 | 698 |

- The worker never stopped: it delivered about 2,000 messages a second in both of the last two phases, and logged no step over about 50 ms. The median machine's steal time was 4%, and node 8 had the highest.
- The run's slowest call, **18.4 s, was due between 146 and 156 s, without any termination or upgrade.** Only node 8 refused calls then.
- During the terminations, node 8's queues grew from about 300 to 1,100 events. The eight other nodes with the most notifications were at most 9 points busier than from 201 to 206 s, were above 90% for at most 0.6 s, and refused 13 calls together.
- **26 nodes led all 80 shards, and 54 led none.** 74 nodes had logged `node is starved`. Three shards share the same three nodes, and a starved node usually gave all of them to one successor. The first run ended with 30 leading nodes.
- Node 8 logged starvation at 150.6 s, and kept its shards until 216.9 s, after the load had ended. During the stall, its two followers were 65 and 76% idle, with 20 and 7% of steal time.
- The generators counted 14,327 refusals, 13 times the shards' count. No accepted attempt of the whole run took over 4.6 s, so **the slowest call spent at least 5.1 of its 9.7 s in refused attempts and back-off.**
  The slowest calls of all eight seconds ended about 2 s after the load.

### Measured: 2.6 s, in the first run

The terminations took 1.2 s, and the stall began during them. The generators counted 126 refusals in the last 0.5 s of load. The slowest call ended about 2 s after the load, too.
No leading node had over 15% of steal time in the surrounding samples, and no node logged a slow step or a handover. **The refusing shard and its cause are unknown.**

### Measured: 4 to 7 s in the first 20 s of load

In the second run, the hub's shard received 341 components from 66 shards between 54 and 59 s, with pauses of up to 875 ms. Its node had led it for 1 s, and led two more shards. From 55 to 58 s the worker was 100% busy, with 6% of steal time, and proposed
15 MB/s instead of 5. The shard delivered 91 messages a second instead of 3,200. It refused 1,136 calls with `target_queue`, and no other shard refused any. In the first run, one shard received 228 components in 4 s of the interval with the 5.9 s stall, with at most 6% of steal time.

### Inferred

- The 9.7 s is an overload of one machine, by three leaderships and steal time together. The terminations added to it. Steal time alone does not explain it: at 47%, the node refused almost nothing.
- The refusals that no shard counted came from the clients' windows. Each refusal by a shard restarts a window's growth, so the window stays small while the overload lasts. The benchmark retries after 50 ms, and doubles that up to 1 s.
  Both runs' last 2 s fit the window's growth plus one retry delay. The records cannot separate the two.
- Node 8 kept its shards because a CPU-bound node does not yield, or because its followers' decaying peaks were too high. Its worker was CPU-bound in only 10 of the stall's 36 samples, and the peaks are not recorded.
- The 2.6 s has the shape described above: a burst of under 1 s, then back-off. Its worker probably led three shards too.
- The early stalls are a [separate bug](members-flock-to-hub.md). In 0.4, `placement/src/pacer.rs` limits the moves of each source. A destination refuses an offer only by its load averaged over 5 s, which reacts too late when 66 sources start at once.

### Recommended fix, not built

1. **Make the handover for starvation consider load.** Transfer one shard at a time, to the voter with the fewest leaderships, and let a saturated node that leads several shards transfer one even if it is CPU-bound.
   [That cost was already known](../design/starved-leaders.md#steal-time-in-short-stalls). It is the first fix, because three shards on one worker also leave less capacity for every burst.
   [Built in 0.5](leaders-gather-on-one-node.md). An expected failure showed the CPU-bound case: the node keeps all three shards for 10 s, and keeps none if it is not CPU-bound. It does not test the choice of successor.
2. Limit the concurrent arrivals at a destination, which refuses further moves before their components are paused.
3. Then repeat the run with `record.py` on every node, and report each slow call's refusals and back-off separately. Change the flushes again only if a termination still saturates a worker with one shard.

A shorter back-off or a faster window would only shorten the last 2 s, and would leave the overload.
