# The receiver admits a snapshot, and the planner learns from refusals

**Problem.** A snapshot [could fill its receiver's disk](../bugs/repair-fills-disks.md). The options were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| Nodes report sizes and free space, and the planner packs | A cluster in a steady state sends no reports, and would have to. A new control leader knows nothing at first, which is when repairs begin. A wiped or lagging replica gets its snapshot without the planner, so the receiver needs a check anyway. |
| The receiver only stops at its reserve | Each attempt fills the disk to the reserve, which stops the growth of the node's other shards. Two snapshots of which one would fit both fail. |
| The receiver compares an estimate first, stops at the reserve regardless, and reports a refusal | One check covers every sender of a snapshot. The planner needs no sizes. |

**The estimate** is the size of the shard's key range in the sender's table files. The logical size would refuse compressible shards that fit.
The receiver subtracts the rows that the snapshot replaces. A refusal keeps those rows, since a forced recovery may need them.

**Several snapshots.** A measurement does not show what an accepted snapshot has yet to write, and the planner starts two at once, usually on two worker threads.
The workers therefore share one atomic total of such bytes. A total that passed through the host's summaries would arrive after both had been accepted.

**The estimate can be wrong,** and other shards grow meanwhile, so each chunk is checked against the measured space too. That space excludes what pending compactions
need, which a snapshot raises for a while. So a transfer first pauses, and is deleted only after 30 s. The same estimate would then fit again, so the replica refuses for
a minute. That lets the planner choose another node, and bounds the repeated work if there is none.

**A voter can use a quarter of the reserve.** Components may grow until equal disks are all at their reserves. A voter that was down meanwhile needs as much as its peers have,
and would miss by a few MiB for ever. Below the reserve it can use a quarter of the space that is free at the header, so a small shard catches up on any disk and no snapshot fills one. A learner gets no allowance, because a repair should not push a node below its reserve.

**The planner** treats a refusal much like a failed link. The node reports it, the replica moves to the best node that has not refused that shard, and the refusal is
forgotten after 5 minutes. The node that the shard was to leave is a candidate, which undoes a move for balance. So a full node costs each candidate shard one
refused move in 5 minutes, with two versions of the map and no data.
