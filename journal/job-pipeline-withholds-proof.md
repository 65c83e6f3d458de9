# A pipeline of jobs withholds unrelated proofs

**Found by** a model acting as tester, on real processes.

**Symptom.** A coordinator kept 16 calls to a worker in another shard pending, and each result followed the previous one. An unrelated contract in a third shard exited.
Its proof did not arrive in 30 s, and arrived 0.2 s after the pipeline stopped. Four pending calls suffice. Before the [barrier](outcome-barrier.md) it arrived at once.

**Cause.** Each new link subscribes before the outcome reaches it, so one outcome travels for ever and its hop count keeps growing. Every round then reports a grown end, and `advance_barrier` begins another.
The barrier thus waits for followers that began after its round 0.

**Open.** No fix was attempted. An outcome's hop count could restart at a subscriber that is newer than the barrier.

**Test.** `known/job_pipeline_withholds_proof`, expected to fail.
