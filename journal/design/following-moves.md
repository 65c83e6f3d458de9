# Following a component that moves

## Problem

About forty lines outside the kernel took the shard in a `ComponentId` for its address. After a move, a query there finds nothing, a search of every shard can miss the
component or count it twice, and a call from a session in the old shard takes three commits. Automatic placement would then slow every client that it was meant to help.

## Queries

One rule: a shard refuses a request about a component that it does not host, and names the host that it knows. The home always knows one.

| Option | Verdict |
|---|---|
| The shard forwards the query | A new channel item for each kind of query, and large reports in the log. |
| The node follows the refusal for every client | Its pending look-ups pile up while a shard is down, and share a limit with imports. Kept only for `get_generation`, which clients of 0.3 send. |
| The client follows, with a cache | A stale entry waits for a former host that is down. |
| **The client follows, without a cache** | Chosen. A second round trip for a moved component. |

On the wire the refusal is `overloaded` with a `host`. As `not_found`, a client that ignores the field would take the component for lost. `Admin` calls stay in the home's session, and the kernel routes them.

## Searches

Scanning each shard's hosted components misses one whose destination is scanned before its arrival, and whose source after its departure. With six components moving
among three shards, `search_finds_each_moving_component_once` fails that way within seconds. A rollout would then have completed without a target.

| Option | Verdict |
|---|---|
| Repeat until no shard's count of moves has changed | Never ends while 80 shards make 100 moves/s. |
| A log of recent departures | It would have to survive failovers. |
| **Each home lists its own IDs** | Chosen. One page reads the same interval of the components and of the routes, so it needs no state. The moved ones are then looked up in batches. |

A trace has no such index, so it only reports that a move was concurrent. The reference counts of `upgrade --dry-run` can miss a holder that moves meanwhile.

## Calls from the client libraries

The acknowledgement of a call to another shard exists anyway, so it names the host at no cost. But a second session is a second sender, with its own lane in the inbox.

| Option | Verdict |
|---|---|
| Change session at once, and give up the order | The first design. Under load, the test's 425th call ran as the 429th. |
| Change when nothing is in flight | Never happens for a hub. |
| Wait for the earlier results | A result can be deferred for days. |
| Call a method that does not exist, as a barrier | Needs no kernel change, but counts as a failure, which halts rollouts. |
| Hold the new session's lane in the dispatcher | Keeps `call` synchronous, but a refusal in the old session must stop later calls in the new one. |
| **A barrier that the kernel answers at the head of the lane, under a fair lock** | Chosen. |

The first barrier holds nothing back, so a suspended component's one-way messages are not delayed. A second one is needed only if calls were made meanwhile.

Following is a separate type. `get_root` must keep its session, because a program can pass it a reference from one of its earlier results. A pool with a session key always uses the home, so that its next process finds its results.

`bench settlement --automatic-placement on --settle 180` on 80 machines, one run each. The checker verifies the order across sessions, and passed.

| Median, ms | Trade | Single call | Ratio |
|---|---|---|---|
| First 10 s | 39.1 | 5.8 | 6.7 |
| At 70 s | 7.5 | 6.5 | 1.15 |
| After settling | 6.3 | 5.6 | 1.12 |
| The same with `--cross-market 0.1` | 7.0 | 5.8 | 1.21 |

What placement gains without following was not measured. By count, a trade would take three commits instead of one.

## HTTP

A node caches names, and relied on the session's shard to refuse a cached target that had ended. Only the host can tell that, so any other shard now refuses every cached target. That also tells the node
of a move, without the control group. It needs no barrier, because HTTP orders only requests that were answered.

A keyed request stores its result in a session that all nodes share. Leaving that in the home would have been right, at three commits. Moving it would have moved its promises. So each host gets one, and the target's row of the key,
which moves with the component, says which has the result. That made three further things necessary:

| Case | Without a fix | Fix |
|---|---|---|
| A call is pending for over 25 hours, so its row expires before its result | A repeat in the new host runs again | The session renews the row every 30 minutes, with a barrier. A pending keyed request costs one alarm. |
| A key of release 0.3 has no row | The test of released stores paid twice: 121 instead of 11 | Sessions of 0.4 are marked. While the home has an unmarked one, a request first asks it for the key, in one more round trip. |
| A repeat arrives after its key has expired, in a session that never had it | `Vatwork-First-Attempt` would not stop it | Its submission time is at most a retention after the first attempt, so the host's horizon refuses it. No test covers this. |

The first tests all used an operator's token, and so missed that the node's import in the new host was refused for any other.

### An unavailable former host

The cache of targets had the defect for which the client has none: a former host that is down refuses nothing, so HTTP calls waited for it although the home and the host served.
A fault test with six nodes found it. A request without a key cannot be repeated elsewhere once it is submitted, so the check must precede it.

| Option | Verdict |
|---|---|
| Evict the target when a request is slow | The first request at each node still waits for the whole outage. |
| Look up each target that has been idle | With thousands of components, that adds a round trip to most requests. |
| Ask only the home | A cached host would then need the home. |
| **Look up the host if its shard has not answered for 1 s; after 100 ms, also ask the home** | Chosen. About one look-up a second for each shard and token, and none for a component in its home. |

A request to a stale target in the first second of the outage still waits. The keyed session in a former host also keeps its reference to the root until it expires, so that shard stays in the
reference tree, and its outage stops the component's ordered timers and moves. Releasing the reference needs a way to repeat a key without it.

`known/former_host_stops_timers_and_moves` reproduces that. Its first control, a call without a key, failed too: the node's cached target also holds a reference, until it is evicted.
These are the results of a move, by the time from the previous move to the outage of the former host:

| HTTP call in the former host | 0 s | 15 s | 260 s |
|---|---|---|---|
| None | Aborted | Completed | Not run |
| Without a key | Aborted | Aborted | Completed |
| With a key | Aborted | Aborted (20 s) | Aborted |

### Weak imports

The 24 hours are removed, and the 4 minutes remain. A repeat needs no reference: its fingerprint covers the root's name, which is derived from the session.

| Option | Verdict |
|---|---|
| The former host releases the root | Reasoned only. Every node caches that name, and a key that is used again in the hour after its result has expired must still be sent from there. |
| Every session's idle root keeps no node | Reasoned only. A call after 12 s would wait for the home. |
| **The root in a keyed HTTP session keeps no node** | Chosen. A new command that names it is refused as overloaded until the home has introduced the shard again. |

The flush of senders stays complete, because no command is saved outside the tree. A call that is pending in a former host now needs the home to renew its key's row, once in 25 hours at least.
The node's own session for requests without a key has no mark by which the kernel could tell it from a client's, and its commands are numbered, so a refusal would need an order. It still holds its root until the target is evicted.

Kernel tests cover the rule. The simulator has no sessionless requests.
