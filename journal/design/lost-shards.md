# Replacing a lost shard

## Problem

After `force-recover` from a replica that lacked one exchange, the shard [refused to serve](audit.md), rightly. But a backup
needs every shard, so the only way on was to take the whole cluster back to its last backup. The loss of two machines
then cost the recent data of all the others.

## What to do with the stale state

Serving it keeps the most data, and we could not make it safe. A component that terminated in the lost commits would
live again after its proof was issued. Queued messages, watchers and timers would run a second time, so an escrow
could pay twice. Resolvers that had moved would exist twice. None of this can be detected in general, because other
shards do not keep what they have consumed. So the shard's components are declared lost, which is not termination: no
proof is issued, and every rejection means that the outcome is unknown.

We reused `ResolverDropped`, which every client already treats that way. `Failed` would have read as a definite failure.

## Repairing the others

The survivors hold counts for the lost shard, references that they got through it, and promises whose resolver was there.
The last is the hard part: a resolver travels, so a promise's record does not know where it is.

| Option | Verdict |
|---|---|
| Reject every promise that is pending anywhere | Discards the results of healthy components. Not built. |
| A census of resolvers inside the kernels | Needs a barrier on every move of a resolver, on the hot path. Not built. |
| Repair a backup of the survivors, and restore it into a new cluster | Stops the whole cluster, and ends all sessions. Not built. |
| From a cut of the survivors, compute the rows of a shard that has dropped everything | Built. |

The last works because nothing that it reads can change while the shard is silent. The survivors only see a peer that
was slow, and then sends ordinary decrements and rejections. The cut, the auditor's count of resolvers, the restore's loader
and the comparison of channels all existed. The comparison also catches a frame of the old shard that arrives after the cut.

Segments that the lost shard had not acknowledged are skipped, not delivered again. It may have passed their references
on, and a second delivery would end the counts that those depend on.

## Tests

Random programs lose one or two of three shards while the others keep working, with failovers and a lossy network. The
recount must be exact from the moment of the replacement. 400 seeds passed.

Of six planted bugs, that test caught two: not rejecting orphaned promises, and not answering subscriptions. Its
programs rarely keep a reference that passed through the lost shard. Directed tests catch the other four: no parent for
such a reference, a parent that depends on it, unbalanced charges, and missing dead letters.

A test with real processes found what the kernel tests could not. The host started the kernel after a loader with term 0,
so the replacement did not know that it was forced, skipped the comparison and kept its generation of names.

## Reporting the loss

The first version deleted the stale replica unread, because none of it could be served. But it is the only copy of the one-way messages
that the shard had acknowledged or had yet to send, so those vanished without a dead letter. The cut now includes it. An outbox segment
below its receiver's cursor was delivered, and is not reported.

Senders could keep a copy until delivery instead of until the acknowledgement. That was only reasoned about: it needs a second
acknowledgement on the hot path, for a loss beyond the group's tolerance. The distance between the two cursors is free, so the command prints that.

## Surviving an interruption

The command deleted the stale rows first, so until the load its memory held the only copy of their messages.

| Option; only the last was built | Verdict |
|---|---|
| Save the plan in a local file | It is lost with the operator's machine, and a retry from another machine would not find it. |
| Delete and load in one commit | The commit's size has no bound. |
| Load the dead letters beside the stale rows, and then delete all others in one commit | Needs no new step or table. |

That commit also advances the kernel's last dead-letter sequence number. An attempt ignores letters above it, so it duplicates none.
A test interrupts after each step, in a shard that is lost twice.

## A survivor that has diverged

The comparison assumed that the survivor's log is a prefix of the group's. In simulator seed 18447 (at 5ebd915), the survivor was an isolated
leader, and forcing committed its uncommitted segments. Its successor had sent different ones with the same sequence numbers. The cursors
agreed, so the shard served, a peer dropped a segment as a duplicate, and the recount found two wrong counts and a promise without a resolver.

A peer already stores the latest epoch from which it accepted a segment. An epoch that the survivor lacks is now a conflict. This is
conservative: the successor may only have retransmitted a segment that the survivor has too. A running checksum of each channel would be exact,
but would hash every segment on the hot path; it was only reasoned about.

## Four more ways to diverge

Kernel tests then showed that a diverged shard still served in each of these cases:

| Case | Remedy |
|---|---|
| The survivor was elected again, and proposed but never replicated the epoch number that its successor took. | A proposal stores the last epoch known to have committed, and the next batch deletes that row. The comparison uses it. |
| Another replica had been forced first, and its new epoch had the number of one that the survivor had used. | A forced shard skips 65,536 epochs. |
| A lost leader's frame reached a peer after the comparison. The peer applied it, and dropped the survivor's segment of that number: 3 messages of 5 arrived. | The query stores a fence in the peer, which drops frames from the skipped epochs and earlier ones. |
| The survivor had applied a segment that its peer then lost in a forced recovery of its own, and numbered again. | A survivor that lacks the peer's fence is a conflict. |

An epoch that committed has one leader, and every log that continues it is a prefix of that leader's. So if the survivor has seen every epoch commit from which a peer
got segments, equal cursors do mean equal segments.

The running checksum was the first plan. It would have hashed each segment at both ends, changed the channel's row, and needed both ends of each existing channel
to agree on where it starts. And it would have missed the late frame. The epochs cost one small write for each election and one lookup for each frame.

## The random test's client

Seed 75 of the random test failed, as did 3 more of the first 1,500. We expected a diverged shard. In fact the session had got a congestion mark, and the kernel refused
one command as `Overloaded`. The test's client took that retryable refusal for a final answer. It now resends, and requires an idle cluster to admit everything.
Seeds 0 to 3,999 then passed.

## What remains

- A survivor whose last election was under release 0.1 has no record of which epochs committed, so the first of the four cases still applies to it.
- A shard without any surviving replica cannot be forced, so it cannot be replaced.
- The lost components' state cannot be taken from the stale replica or from a backup.
- One-way messages that existed only in the lost commits cannot be listed.
- A forced shard whose lost commits were seen only by clients, or only by another shard that lost them too and [passed nothing on](../bugs/relayed-effect-outlives-recovery.md), passes the
  comparison and serves its stale state, as before. Every remaining disk is then the same as if those commits had never
  happened, so a rule that refused it would refuse every forced recovery. A second model checked this. In its runs
  on real processes, the survivor reissued no component ID or session ID, and kept a revocation that another running node knew.
- The command holds an entry for each reference between shards in memory. It was not run at full scale.

## Details as of 0.4

After a [forced recovery](../../docs/replication.md#forced-recovery), a shard compares its channels with those of every other shard, so all of them need a
leader. If they agree, it serves again in a new name generation, and its client sessions end. If another shard has seen
a commit that the replica lacks, the shard stays unavailable, because serving would lose further messages.
`cluster status` then says so, and the remedy is to [replace the shard](../../docs/operations.md#replacing-lost-shards) or restore a backup. Expect that
outcome if the replica was lagging under load.
