# Where the time of a failover goes

[The audit](audit.md#times) measured 0.78 to 1.35 s against a target of 1.5 s, and 4 s after a power loss of every node.

| Wait | Change |
|---|---|
| 600 to 750 ms of silence | Kept: it is what prevents false elections. |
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
