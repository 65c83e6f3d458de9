# Driving raft-rs without ticks

## Problem

Packets and syncs are the scarce resources on small nodes. Used as documented, raft-rs spends both:
every group sends heartbeats, and each commit is broadcast and acknowledged, which makes eight messages
per entry for three replicas. `RawNode` also applies only entries that are durable locally, so a leader
with a stalled disk stalls its group although the followers have committed.

## Options

| Option | Verdict |
|---|---|
| `RawNode` with ticks, coalescing heartbeats per peer | Not built. Idle work still grows with the number of groups. |
| `RawNode`, ticking only groups that are awake | Not built. It needs a protocol to sleep and wake, and keeps the stalled-disk problem. |
| `Raft` directly, never ticked | Chosen. Elections follow node liveness, and one timer per active leader retransmits. It also makes raft-rs deterministic, since its only random value is the unused election timeout. |

The cost is that the leader lease, the quorum check and the withholding of messages until a sync are
our code, and that we set public fields of raft-rs, whose version is therefore pinned.

## Measurements

Three replicas in the test harness (in-memory disks, messages encoded and decoded), empty write sets,
50,000 steps, three runs each, on one core of a heavily loaded shared machine. Time includes the harness.

| Proposals per step | Messages per entry | Protocol bytes per entry | Time per entry, all replicas |
|---|---|---|---|
| 1 | 4 | 73-76 | 9.0-10.5 µs |
| 16 | 0.25 | 10-11 | 1.6-2.1 µs |

Not broadcasting the commit index gives the step from 8 messages to 4; sending once per step gives the
rest. Followers then apply the last entry before an idle period up to 200 ms late.

Failover under load, in simulated time, from the crash to a ready leader, over 1,000 seeds: median
615 ms, p99 816 ms, maximum 941 ms. Of that, 500-600 ms is the harness's liveness timeout.

## A wrong guess

We expected the pre-votes of a leader that has stepped down to tell everyone so. They do not reach
learners, and a stalled disk withholds them. Without heartbeats nothing else corrects such a belief, so
every replica without a leader now says so explicitly.

## Details as of 0.4

The commit index travels with the next append and is never stored. If a follower lacks an entry or the
commit index and makes no progress for 100 ms, the leader sends an empty append, which also detects
lost messages. Once all live followers are current, a group has no messages and no timers.

| Situation | Behaviour |
|---|---|
| The leader's process is down or suspected | Followers start pre-votes 5 ms apart, by rank. A later message from the leader counts for 500 ms. |
| Two replicas campaign | The one with the older log, or else the later rank, yields. |
| A candidate asks a replica whose leader is alive | The request is ignored. |
| The leader has no available majority for 500 ms | It steps down and tells its followers. |
| A term elects nobody | The election timeout doubles, up to 32 times its initial value. |
| Followers commit while the leader's sync is 2 s late, or 0.5 s with 64 MiB unsynced | The leader hands over. |

During a handover the leader defers new proposals, and appends them if it has not succeeded in 500 ms.
It chooses an [eligible](../../docs/control-plane.md#leadership) successor if there is one, and among those the preferred leader.
