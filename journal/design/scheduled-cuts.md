# Scheduled cuts

[Cuts without clocks](cuts-without-clocks.md) have since replaced this design, which gave wrong cuts when a clock was slow.

## Problem

A [cut](backup.md) held every shard's responses until all shards had captured, because clients carry causes between shards. Once every 2 s, that makes
trades wait for the slowest of 80 leaders, on machines that stall for 40 to 200 ms ten times a second. A changed name or rollout also failed the attempt.

| Option | Outcome |
|---|---|
| Keep the hold until all have captured | Rejected by that arithmetic; not measured at 80 shards. |
| Mark requests and responses | Fails when two client processes talk to each other. |
| Hold frames too, and drop their marks | Reasoned only. It delays every trade in flight instead of those that finish in the window, and makes channels depend on clocks. |
| Schedule an instant on monotonic clocks | Built. |

## Protocol

The command chooses an instant T of its own clock, 300 ms ahead. Round trips bound each leader's clock, which gives a *window* that contains T.
A leader captures its applied position at the window's start, or earlier at a marked frame, and holds its responses until the window's end. It then answers
with a commit, which shows that no successor had been elected. One more round trip checks that its clock still agrees with the samples.

**Invariant:** a response that is released after a capture leaves after T, and a request that arrives after T is in no capture.

Trace, in the command's time, with T = 100: shard A has the window 98 to 101, and B 99 to 103. A withdrawal commits in A at 98.5, so A's capture lacks it.
Its response leaves at 101. The client's deposit reaches B at 101.5, after B's capture at 99, so the cut has neither.

- The control group is one more group of the cut. It holds its new maps with its responses, so the second capture is gone.
- The request waits at the leader. If the leader changes before T, the client resends it, learns the successor's clock and schedules again. Only a change that overlaps T fails the cut.
- Each answer carries the shard's channel rows, so the consistency check precedes any read and needs no state. That costs one row for each channel in each cut.
- Channels never depend on clocks. The order of clients' calls does: an error below one round trip, such as a short pause of a virtual machine's clock, is not detected.

## Measurements

`lifecycle --scale 0.2 --rate 500`, 80 shards on 8 local nodes, a backup token, and a load average of 70 to 160 on 32 cores. The pauses stop a random node
for 40 to 200 ms, about 2.4 times a second. A window bounds the hold.

| Version | Pauses | Window: median, p99, maximum, ms | Failed attempts | Largest sampled lag, s |
|---|---|---|---|---|
| First | No | 4.5, 80, 84 | 0 of 28 | 1.7 |
| First | Yes, 268 changes of leader | 3.6, 51, 164 | 9 of 34 | 10.2 |
| Final | No | 3.5, 11, 16 | 0 of 28 | 2.7 |
| Final | Yes, 211 changes of leader | 4.4, 9, 16 | 7 of 34 | 4.0 |

Each is one run, and the final ones had automatic placement off. Two guesses were wrong:

- **Three samples make a narrow window.** A node's ten shards were sampled at once, through a connection that was still opening, so each process's first cut had windows of 37 to 66 ms. Overlapping samples now count once.
- **A failed cut needs a longer lead time.** Six failures in succession took 5.5 s, although more lead time does not avoid a change of leader at T. It now grows from the seventh.

A budget of 2.5% for a backup token's holds failed the existing test of a token that repeats captures, so it stays at 1/64. Beyond 31 ms of round trip, a command that
keeps its interval exhausts it. By reasoning, the shards that accept an attempt then add to their debts while others refuse it, so no cut need succeed. Each clock reading now tells the command how long to
wait, and the command reports the cause. Behind a proxy that added 100 ms, 12 shards on 3 nodes gave a cut about every 6.5 s, a largest lag of 7.2 s and no failed attempt, in one run of
`call --rate 1000`. Its median was 2.6 ms and its p99 61 ms, as expected when over 1% of the time is held. An operator token keeps the interval, but would hold responses for 5% of the time.

Removing the hold fails four tests in `crates/host/tests/cluster`, and removing the marks or the commit fails one each.
