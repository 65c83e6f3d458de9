# Timers without a wall clock

## Problem

A timer stored `wall clock + delay`. In the audit, 45 timers that were set while a node's clock was two days ahead had
not fired after it was corrected. In a kernel test, a step forward fired a 40 s timer after 13 s, and a new leader with a
fast clock fired it after 30 s. An early timeout can make an escrow refund a trade that was on time.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Detect steps by comparing the wall clock with the monotonic one | Says nothing about skew between two leaders. |
| Use the median of the replicas' wall clocks | One wrong time server moves all of them. |
| Elapsed time, plus the wall-clock difference at a change of leader | Counts downtime, but a skewed leader fires timers early. |
| Elapsed time under leaders only | Never early. Late by any downtime. |

Not counting downtime suits timeouts: while a shard is down, the other party cannot act on it either. After a weekend's
outage or a restore, timeouts no longer all fire ahead of the messages that they were waiting for.

## Storing the elapsed time

Result retention already used this time, stored every 10 s with whatever batch came along. That is not enough for timers.
An idle shard has no batches, so each failover would restart a long timer from zero.

A shard with a pending timer now commits the time by itself, after 1/16 of the remaining delay and within 1 to 60 s.
Under a new leader the interval starts at 1 s and doubles; otherwise leaders that last less than a minute would never
advance a long timer. Sessions' alarms cause no such commit, so a shard without timers stays silent.

The first version stored the time with every batch that was 0.1 s after the last. That turned retransmissions, which write
nothing, into log entries, and five tests that wait for an idle cluster never saw one. Only batches that have writes
carry it now.
