# A pipeline of jobs withholds unrelated proofs

**Found by** a model acting as tester, on real processes.

**Symptom.** A coordinator kept 16 calls to a worker in another shard pending, and each result followed the previous one. An unrelated contract in a third shard exited.
Its proof did not arrive in 30 s, and arrived 0.2 s after the pipeline stopped. Four pending calls suffice. Before the [barrier](outcome-barrier.md) it arrived at once.

**Cause.** Each new link subscribes before the outcome reaches it, so one outcome travels for ever and its hop count keeps growing. Every round then reports a grown end, and `advance_barrier` begins another.
The barrier thus waits for followers that began after its round 0.

**Fix.** Each shard records the followers and pipelined calls that have begun since round 0 of any barrier last reached it. An outcome's hop count restarts at those, so only older links add rounds.
Such a dependent is later than every running barrier, so none loses an outcome that it has to wait for. A newer barrier makes it old again, but cannot end before the count has restarted.
A new leader treats all inherited dependents as old. Pipelined calls are included because a rejection passes along their chain in the same way.

A bound on the rounds was rejected: a proof would again overtake a result in a longer chain.

**Cost.** A set of at most 100,000 promise IDs in each shard, which is cleared when full. By reading, a pipeline could still add rounds for as long as its shard begins that many dependents while each single link is pending.
A relay that [follows during the barrier](follower-after-poll.md) is no longer covered by chance.

**Tests.** `known/job_pipeline_withholds_proof`, `proof_does_not_wait_for_followers_that_begin_during_its_barrier` and `proof_does_not_wait_for_calls_that_are_pipelined_during_its_barrier`.
