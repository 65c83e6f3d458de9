# Moving a live component: holds and routes

## Problem

A component never left its shard. With each market in one shard, a trade's median was a seventh of that of spread markets, but who trades with whom is rarely known at the spawn.
A move must keep four things that all relied on a fixed address: the order of each sender's messages, the meaning of an acknowledgement ("in the inbox", which a proof waits for),
the flush of senders before a timer, and a cost that does not grow with the cluster. [The manual](../../docs/ordering.md#moves) has the rules, and
[component images](component-images.md) the transfer of the rows.

## Options

| Option | Verdict |
|---|---|
| The home forwards for ever | No locality, and a drained shard stays on every call's path. |
| The source exports at once, and forwards what still arrives | Not built. The pause would be one commit, but the source would acknowledge messages that are in no inbox, so a sender's proof could overtake them. Withholding that acknowledgement blocks a whole channel behind another shard. |
| Hold the messages in their senders' shards | Built. A held message is one that is sent later, which every other rule already allows. |

## Where the first design changed

An exhaustive model had checked a first version. The implementation departs from it in these ways, which the kernel's tests, its random oracle and the simulator cover, and the model does not.

| First version | Built | Why |
|---|---|---|
| The source queries each shard that an answer names. A shard answers once its introductions are acknowledged. | `Hold` follows every edge of the tree, and each edge is answered to the source. | The channel's order flushes the introductions, so nothing tracks acknowledgements, and no query is stored. A tree of depth d takes d + 1 commits instead of at least 2d. |
| The destination becomes the root | The home stays the root, and the host is a member that cannot leave | Re-rooting makes each former host the parent of its old subtree, and races with `Leave` and with registration. Imports and registrations still go to the one shard that every ID names. It costs a moved component's holds and timers one more level. |
| The route is a field of the tree node | A table of its own, with a copy in memory | A registration deletes all nodes, and a lost route would send messages to the home out of order. |
| The release goes down the tree | It also goes directly to each shard that has answered | A sender waits three commits at any depth, and not for a parent that has failed. It doubles the releases. The path through the tree stays, for aborts and for shards that joined during the hold. |
| One move at a time in each shard | Any number | One unavailable destination would stop all of a shard's moves. |
| The destination is introduced by the source | It asks the home while the component still runs | Otherwise the tree grows by one level with each move. |
| A move aborts if another one holds its messages | It waits for that before it stops the component, and aborts only afterwards | Parties to a trade are moved together and send to each other, so this is the usual case. |
| A record without a report implies the callee's host | It implies the home, and a call to a moved component stores a report | What a row implies must not change with a route. The report is a local write to a row that is written anyway. |

## Details that reading found

- **A held introduction must not hold a member.** That member would take the later `Hold` for a repeat, and not pass it on. So only a shard that is new to the tree adopts a held route.
- **The host needed no introduction.** During a hold it does, because it can leave the tree before the reference arrives.
- **A former host's query can arrive after the new host's,** by another channel, and would replace it unanswered. Queries carry the route's version.
- **A termination dissolves the routes with the tree.** Late messages then go to the home, which passes them on. That is the only forwarding, and nothing orders the rejections of a terminated component.
- **A proof can exist before the home knows it.** A probe of a monitor therefore makes a round trip to the host.
- **A waiter of an upgraded component need not be in its tree.** The receipts of rejections go to the shard that sent the page.
- **The last host keeps an exit record while its keys or its pipelined messages remain.** The home's exit bits could neither lead to the keys nor refuse those messages.

## What went wrong

| Mistake | How it showed | Fix |
|---|---|---|
| A probe returned to the shard in its owner's ID | A moved component's proofs and timers waited for ever, if a watch was undecided. The first tests had only decided ones. | The probe names the shard that runs its flush. |
| Held messages counted toward the quota, but not toward credit or admission | An endless stream to a component whose destination was cut off queued 740 MB in 4 simulated seconds | Each sender's part of a held queue counts like its flow queue. |
| The destination kept an offer in memory while it compiled | Its failover blocked the admin lane for 10 s | It answers "not yet", and the source repeats the offer. |
| A moved follower subscribed again, and so looked late | An upgrade during the pause reached its caller as `Failed`, which no retry follows | Its resolver has a flag. |
| A former host ignored a late introduction that named it as the host | Found by reading: it would have sent to the home | It adopts the hold, without the host. |

Seventeen rules were disabled one at a time. The first tests noticed six, so `deadlines/moves/holds.rs` has a schedule for most others, and fourteen now fail a test.
No test needs these three, which rest on reasoning: the version in a timer's query, that a held shard stays in the tree, and that the source serves its component's settled promises first.

## Costs

Counted in the kernel's tests (`deadlines/moves/costs.rs`), where a round is one commit in each shard.

| Tree | Pause, in commits | Frames, with acknowledgements and the request |
|---|---|---|
| The home and the caller's session, in 3 shards or in 80 with 77 unreachable | 3 | 14 |
| The same, from a host that is not the home | 4 | 15 |
| 10 further shards, introduced by the session's | 4 | 84 |
| 30 further shards | 4 | 224 |

A shard without a route pays one test of an empty map for each location and each delivery.

## What it costs elsewhere

- A move needs the home and every member of the tree. If one is known to be silent, it is refused before the pause; otherwise it aborts after `max_pause_ms`, or 5 s at most.
- A moved component's ordered timers, its monitors and the first import of a session depend on its home.
- The records of its earlier calls stay in the former host, and so does the promise of a retried call, for all later attempts. A flush of watches then needs that shard too.

## Probes from a former host

Only the shard that runs a flush could share round trips between probes. On 80 machines, a contract with 200 moved waiters of 80 watches each terminated. Their shard was saturated for 0.4 to 0.8 s,
and plain calls waited up to 3.2 s, against 0.25 s for waiters that had never moved.

| Option | Verdict |
|---|---|
| Give the probes one share of the thread | Not built. It hides the work from other calls, and delays the proofs. |
| Move the records with the component | Not built. Every resolver and proxy names their shard. |
| One item carries up to 128 promises and the round trips that it has made | Built. A timer of a component with 60 plain and 60 retried calls pending took 484 items, and now takes 8, as with one of each. |

A group only ever answers `Undecided`. Everything else continues as a single probe, so back-off, growing chains and monitors have no second implementation. The stall was not measured again.
The random oracle did not notice a group that skipped its round trips, so a test with a fixed schedule checks that.

## On 80 machines

`settlement` at 25,000 messages/s with automatic placement, one run each, on the machines of [that profile](where-the-time-goes.md). The checker passed.

| | |
|---|---|
| Moves until 99% of the messages were local, without trades across markets | 7,400 in 90 s, and 1,300 in the busiest 10 s |
| Aborts | 13, all refusals by a loaded destination, so before any pause |
| The hub's storm, whose rejections pass through the waiters' former hosts | 8.4 s, against 7 to 12 s without moves. The hub's CPU bounds both. |

A starved machine aborts most moves. With a load average of 250 on 32 cores, where the median pause was 355 ms, 145 of 202 moves reached their 250 ms and aborted.

