# Lazy appends to the third replica

## Problem

A commit needs one of two followers, but both got every entry at once. Where entries hold one message, the second follower causes half of the replication packets and a third of the syncs.
[A first version](adaptive-batching.md#batching-the-appends-to-the-slower-follower) delayed its appends by a fixed time. A stalled follower then delayed a commit by that whole time, so the
delay could be no longer than 15 ms, and even the only entry of an idle shard waited for the slower follower.

## Design

- A spare voter gets at most one append in each `spare_append_delay_ms`. An entry that follows a longer pause goes to every follower at once.
- The waiting appends are merged, so the follower handles one message, syncs once and acknowledges once.
- The leader keeps the mean of its last 16 commit times. An entry that has taken twice as long is late, and while one is, nothing waits. A sample counts as twice the mean at most, so a stall does
  not prolong the next one.
- Each batch leaves together with the newest append to the other follower. Whichever acknowledges first gets the next appends at once.

| Option | Verdict |
|---|---|
| Lazy syncs on the leader, with both followers as the quorum | Reasoned only. It saves the same sync but no packet, and a commit waits for the slower follower. |
| Appends that travel only with other packets, and syncs that only share others | Reasoned only. It needs a flag on the wire and a second timer, for the last fifth of the gain. |
| Lateness at the 90th percentile | Reasoned only. On a noisy machine that is many times the median, and the tail matters most. |

## Figures

Nine nodes with `--core-count 2` on six cores and one disk, alternating twice.

| Per message | Delay, ms | CPU, µs | Packets | Syncs | Median, ms |
|---|---|---|---|---|---|
| `call`, 2,000/s | 0 | 1,231; 1,287 | 3.5; 3.6 | 2.3; 2.3 | 2.6; 2.8 |
| | 40 | 911; 1,109 | 2.1; 2.1 | 1.8; 1.8 | 2.0; 2.4 |
| `settlement`, 2,800/s; the trades' median | 0 | 1,268; 1,269 | 3.6; 3.5 | 2.1; 2.0 | 21; 25 |
| | 40 | 1,136; 1,115 | 2.5; 2.5 | 1.8; 1.7 | 15; 17 |

The medians fall because the nodes share a disk. On separate machines, the first version added 0.3 to 1 ms, since a commit no longer takes the faster of two followers.

## Why it was off by default

When the quorum's follower stalls, one commit takes three times as long. In simulation, with commits of 2 ms and a follower that stalls for 30 ms in every 200, the slowest call
took 7.1 ms, against less than 5 with every append sent at once.
`a_stalling_follower_delays_no_call_and_is_not_chosen_as_the_successor` requires less than 5, and no rule for lateness can meet that: the call takes 3 ms, and a stall cannot show before the
2 ms of a commit have passed. The peak of `call` on three nodes was also lower in [two of three runs](event-loop-sharing.md#each-changes-gain), which was not explained.

A leader that syncs lazily should meet the limit, since its own sync takes only 1 ms more. That is reasoned only.

## On busy machines

[On 80 machines](where-the-time-goes.md), packets and syncs were over half of the busy time. Batching saved 20 to 25% of the machines' CPU time and a third to 45% of the packets, and the tail was no worse.

| Option | Verdict |
|---|---|
| A faster rule for lateness | Impossible. A stall shows after one commit time at the earliest, and the spare voter then needs another. |
| Both followers as the quorum, and lazy syncs on the leader | Reasoned only. It meets the limit, but saves no packet, and packets cost more than syncs. |
| Batch only after a period without stalls | Rejected. The test would pass only because its first stall comes at the start. |
| **Batch only while the leader's machine is 25% busy** | Built. [Sync pacing](sync-pacing.md) already delays commits at about that load. |

**So the limit of that test holds only below 25%.** Above it, a follower's first stall costs one call about three commit times, which `only_a_busy_leader_batches_appends_and_a_followers_stall_then_costs_about_three_commits` bounds.
The load is the whole machine's, since interrupts and the network cost as much again as the node's own threads.

## Details as of 0.4

While the leader's machine is 25% busy, only the fastest followers that complete a majority get each append at once. Other voters get one batch in each `spare_append_delay_ms`,
or as soon as an entry has taken twice the usual time. They take over that role when they acknowledge first.
