# Creating, replacing and removing replicas

## Problem

A wiped node must not come back as the voter that it was, yet it cannot know that it was one. And the
control group, which would be the natural place to track disks, needs the same protection itself.

## Decisions

The alternatives here were reasoned about, not built.

**Groups allocate their own replica IDs.** The alternative was a controller that compares disk IDs. That
misses a disk rolled back to before a replica existed, and needs a special case for the control group.
Instead a node answers `Absent`, and the leader adds a learner bound to that process's boot ID.

**Bootstrap needs every initial node.** With a majority rule, a wiped node and one that never started
could form the group again beside its real history. The cost is that a shard cannot be created on a
node that is down.

**Single-step changes, with demotion before removal.** They keep the model small. The second entry
proves that the first is committed, so a replica is deleted only when nobody can still need its vote.

**A failed voter is demoted before its replacement is ready.** Otherwise any restart during the
snapshot would wait for the dead node's answer. The price is a period with two voters: if one of them
then loses its disk, the group needs `force_sole_voter` even if the demoted node returns. The randomized
test, which changes targets and wipes disks every few seconds, needed that 209 times in 8,000 seeds, and
lost no commit by it. We judge a restart to be far more likely than a dead node's return together with
a second disk loss, but have no field data.

**Snapshots are installed in place.** Staging a second copy would double the disk use and need an atomic
switch. A replica that needs a snapshot is not electable anyway.

## What the randomized test found

Each seed has two groups and 120 faults in three rounds, and takes about 70 ms. After each round every
group must reach its target and fall idle. Most of these appeared once in 1,000 to 10,000 seeds.

| Failure | Fix |
|---|---|
| An initial voter crashed before its first sync, so a group began with two replicas, and one wipe ended it. | The first election waits for all initial voters. |
| A second leader of term 1. We attribute it to initial nodes wiped in different rounds, each forgetting its refusal at a restart. | A refused bootstrap leaves a tombstone. |
| The longest log was on a replica whose state store was lost, and nobody would vote for less. | Such a replica leads, replicates its log and hands over. |
| The longest log was on a demoted voter, which cannot campaign. | It is not told that its demotion is committed. The first attempt, ignoring its log, was unsafe: see `recovery-rule.md`. |
| The longest log was on a learner with a pending promotion. | Learners receive only committed entries. Two earlier attempts fell short: waiting for the leader's sync fails if the leader is then wiped, and ignoring the learner's tail is safe only if the new voter count is even. |
| An idle follower kept a leader whose replica had been removed, and ignored candidates. | Ignoring a candidate also asks the leader for a probe. |
| A stale leader kept inviting a removed member, and counted it as available. | `Absent` says whether the replica was removed. |
| A restarted leader knew a lower commit index than the follower that needed its snapshot. | The request carries a committed position. |
| A duplicate header restarted a snapshot, whose acknowledgements kept the sender waiting. | Only current acknowledgements reset the timeout. |
| An idle leader never retried a failed handover. | A missing timer. |

We also assumed that with two voters either one holds every commit. That is false for entries committed
just before the demotion, so the operator must force the replica with the most recent log.

Seeds 0 to 11,999 now pass. One stall remains by reasoning: a promoted learner syncs uncommitted
entries and restarts before it applies its promotion, and the leader loses those entries.
Since `7f5bce3`, such a learner infers that its promotion is committed (`restarted_learner_applies_the_promotion_in_its_log`).
`vouch_for_disk` ends it.

The test missed a panic that the first real cluster met at its first truncation. Its small limits gave
every entry a size checkpoint, so no log was ever shorter than one checkpoint interval.

## Snapshots that never end

A simulated learner received one snapshot of 900 KB after another. Clients' retries kept appending entries, and the log
outgrew its retention during each transfer. A leader now retains at least as much log as it has sent of the snapshot,
since that log is cheaper than the next snapshot.

## Details as of 0.4

A placement is a set of target nodes. The leader moves toward it one log entry at a time, with the first step that applies:

1. Record the target, remove demoted and surplus non-voters, and add a learner on each target node
   that has no member.
2. Demote a failed voter, if more than two exist. A voter has failed if its node says that the replica
   does not exist, if it has been recovering for 10 s, or if it is unavailable and not in the target.
3. Promote a learner that has caught up.
4. Demote a surplus voter. If only the leader is surplus, hand over, after waiting up to 15 s for the
   preferred leader to become eligible.

Each membership contains its target and that target's map version. A leader follows its own map only
if that has a newer target, so an outdated map cannot revert a move. The control group ends a move once
the committed membership has the target's voters and version.

**Bootstrap.** An initial node creates its voter only after every other initial node has confirmed,
for a fresh nonce, that no election has begun. So a wiped node cannot create its old voter again. A node
that is [known to have lost no disk](../../docs/control-plane.md#forming-a-cluster) waits only 10 s for a minority, and so does the first election.
