# A recovered shard served although its lost commits had reached an intact one

**Symptom.** A model acting as tester found it on real processes. Shards 1 and 3 shared their nodes, and were recovered from a lagging replica. Shard 3 had to be replaced, and shard 1 served. A component that had moved
from 1 through 3 to 2 then ran in two shards, and a payee got 200 for 100.

**Cause.** Shards 1 and 3 had both lost their exchange, so their channel agreed, and shard 1 had sent nothing to shard 2. We had assumed that no remaining disk shows such a loss, but shard 2's did.

**Fix.** Each forced shard collects its *witnesses*: the peers that have received a segment from its lost commits. It reports them once every peer has answered, and the other forced shards wait for that.
A shard serves only if nobody but itself is a witness. A peer whose replacement has begun has forgotten its witnesses, so it counts as having one.

No rule can be exact with the rows that are stored now: a relay that paid for a client, and one that paid for a lost commit of shard 1, leave the same rows on every remaining disk.
We first claimed that no fix at all can be exact, which a [review](changed-tests-of-0.5.md) refuted. The second option below is exact, and was rejected for its cost. The rule that was built errs on the safe side, so it can discard a shard that lost nothing.

| Option; only the last was built | Verdict |
|---|---|
| Refuse to replace a shard if a component would have two hosts | Misses the plain relay, and the stale copy has served by then. |
| Carry in each segment the positions of all shards that caused it | Exact, but every frame and every channel's row would grow with the number of shards. |
| Spare a shard that has no channel with the relay | Their first exchange can be in the lost commits. |
| Stop every forced shard if any has a conflict | Discards a shard needlessly if the other lost only what it had acknowledged, or if the first is the only witness. |
| Stop it if a third shard is a witness | Built. |

**Tests.** `replica_does_not_serve_if_its_lost_commits_may_have_passed_through_another_forced_shard` and `new_leader_needs_a_replacement_too_if_that_of_the_relaying_shard_has_begun` fail without the fix.
`forced_shard_serves_if_no_third_shard_has_received_the_lost_commits_of_another` keeps the exception. The simulator required that a shard which does not serve has lost a commit.
It now requires that of the shard which the status names.

**Cost.** A shard that lost nothing must be replaced, and loses its components, if it is recovered together with one whose lost messages a third shard has received. Forced shards serve up to 400 ms later.
