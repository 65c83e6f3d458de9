# Where the time of a failover goes

[The audit](audit.md#times) measured 0.78 to 1.35 s against a target of 1.5 s, and 4 s after a power loss of every node.

| Wait | Change |
|---|---|
| 600 to 750 ms of silence | Kept at first, to prevent false elections. It is [now 100 ms](#suspicions) on busy links. |
| 500 ms after the leader's last message, even if its process had since refused a connection | Only a message after the report counts. |
| Up to 150 ms of random delay, and 150 to 300 ms more if the first candidate had the older log | Voters campaign in a fixed order, 25 ms apart. A newer log answers an older candidate with its own campaign. |
| 900 ms until the client left a silent node. This, and not the election, set the time of a silent loss. | 600 ms. |
| 150 to 300 ms after a restart, because the stored term counted as a failed election | None, and the preferred leader goes first. |

An election still needs a majority that has lost the leader.

## Figures

The slowest call in simulated time, in ms, over 100 faults each. Only the second and third changes apply, and they were measured together.

| Fault | Before: median / maximum | After |
|---|---|---|
| Silent loss | 746 / 1,020 | 731 / 785 |
| The process exits | 565 / 655 | 38 / 38 |
| The leader can only send | 1,012 / 1,144 | 691 / 762 |

[Real machines](degraded-machines.md) took 0.1 to 0.2 s for a killed leader, 0.8 to 1.3 s for a silent loss, and 1.2 s for a
one-way partition.

A power loss of nine VMs stalled calls for 2.87 s:

| Seconds | |
|---|---|
| 0.9 to 1.1 | until the processes were started |
| 0.1 to 0.2 | opening the log and RocksDB |
| 0.15 to 0.2 | scanning the entries, twice: once to detect damage, and once in the worker |
| up to 0.3 | from the last node's start until the last shard had replayed its log and had a leader |
| about 1 | until the busiest shard had served the calls that had queued. The hub's callers were served after 1.7 s in all. |

The second scan could save 0.1 s, and was left. The audit's 4 s were on 24 machines at 2.5 times the load, so the two are not comparable.

## On a nearly saturated cluster

[The fourth audit](audit.md) measured 1.5 to 2.1 s, although the elections took under 0.9 s. To look for a regression, nine local nodes ran `settlement --scale 0.3 --rate 10000 --faults pause,partition`
alternately. Times are the seconds until calls were served.

| | A leader is paused | It is cut off from its peers |
|---|---|---|
| `2d8c3eb` | 0.70; 0.71; 0.70 | 1.04; 1.09; 1.08 |
| `f410a50`, optimized | 0.71; 0.76; 0.76 | 1.11; 0.80; 0.84 |

So there is none with CPU time to spare. While compilers saturated the machine, a pause took 0.7 to 1.2 s with `2d8c3eb` and 0.8 to 3.2 s with `13711bc`. The audit's 2.08 s ended within 0.1 s of
the node being marked down in the map, which suggests a stale route, but its other two ended 0.7 s before that. The cause is still unknown.

## Suspicions

At peak a silent loss stalled callers for 0.85 to 0.95 s, of which 600 to 745 ms were detection. Real machines also fall silent for 40 to 200 ms about ten times a second across 80 nodes,
so a short timeout is often wrong.

| Decision | Alternative, and why not |
|---|---|
| A suspicion only lets followers vote. | The prototype marked the peer as down. That also invalidates routes, pauses appends, and makes the peer mark this node as down, even if the other follower still hears the leader. |
| The timeout is 100 ms and a round trip, or the peer's longest recent silence plus 20 ms. That halves in 53 s. | 1.5 times that silence gives 300 ms after a stall of 200, which leaves nothing of the target. A cap of 200 ms would depose the leaders of an overloaded machine without end. |
| Only a link with 17 replication messages a second is watched, and it is probed after 60 ms. | Watching for 1 s after any message costs a shard with one call a second about 30 packets for each call. A lazy third replica gets an append every 40 to 50 ms. |
| The new leader's announcement spreads along the gossip links. | Contacting every node costs the successor a TLS handshake for each, at its busiest moment. Watching every peer that owes a reply would probe all the time, because acknowledgements are delayed. |
| The better of two leaderless voters campaigns, whichever noticed first, and the other yields. | With a stagger alone, the follower that suspects last wins every shard, and 5 ms would split votes on slow links. The stagger remains, at 5 ms, to save messages. |
| The map determines a successor for each shard. A node that wins by its newer log hands over to that after two ticks. | Choosing by measured load needs the control group, or agreement between the followers, within the election. |
| A shard's thread is chosen for the leaderships that it may inherit. | Moving a replica between threads needs a handover of its unsynced writes. |

### Each change's own gain

In simulated time, with one change turned off. The tests are in `crates/host/tests/cluster/failover.rs`.

| Without | Result | With all |
|---|---|---|
| The detector | The slowest call takes 747 ms; 643 ms with a hub upgrade | 127 ms; 119 to 167 ms |
| The announcement | 741 ms for callers without a link to the successor | 127 ms |
| The adaptive timeout | A stall of 108 ms deposes a leader that has just survived one of 200 | None of eight stalls up to 170 ms does |
| Successors | One survivor leads both shards if its logs are newer | One each |

The election rule and the choice of threads were not measured by themselves.

### Real processes

`settlement --scale 0.2` on 12 reserved cores of a busy machine, with one leader's process stopped. The old and new builds alternated. The new one also has other changes of that hour, but not yet the clients' standby connections.
Each cell lists the slowest call of each run, in ms.

| | Before | After |
|---|---|---|
| 3 nodes, 12,000 messages/s, stopped for 2 s: trades | 1,001; 1,643; 1,036 | 336; 179; 199 |
| The same: single calls | 873; 1,146; 960 | 122; 140; 129 |
| 12 nodes, 4,000 messages/s: trades, two pairs of runs | 742; 734 | 134; 179 |
| 3 nodes, four stops of 150 ms: trades | 264; 292; 343 | 301; **673**; 212 |
| The same: single calls | 191; 188; 223 | 145; **395**; 124 |
| The same: p99 of all calls | 127; 129; 160 | 54; 113; 67 |

The new leaders were ready 105 to 115 ms after the stop. **A wrong suspicion is not yet always cheap:** the first stop moved the leaderships, and the two survivors then carried the hub's upgrade alone.
That is the likely cause of the 673 ms, but it was not profiled. Nothing was measured on separate machines, or at 80 shards.

### Wrong guesses

- **One stall postpones the failback for 90 s.** It does not: it counts 4% as starvation, which is within the margin. Repeated stalls do, and then rightly.
- **A stall of 945 ms in the acceptance test came from a channel.** It was the simulator's client, which never resent a call that overtook a route reset during a long turn.

### What remains

A leader with fewer than 17 replication messages a second on a link, and one that can still send, are replaced after 600 to 750 ms.
