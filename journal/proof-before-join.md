# A proof runs before a join that holds its contract's result

**Found by** a model that checked recorded histories, on real processes: once in `known/random_final_outcomes --seed 9107`, and then in 80 of 3,860
trades with a backlog and no fault. Without the backlog, none of 12,945 showed it.

**Symptom.** An escrow joined a contract's result with a call to itself. The contract's proof ran first, so an escrow that refunds on the proof refunds a paid trade.
In 79 cases the other call was still pending. In one it had already run.

**Cause.** Not confirmed. A proof probably follows only the notifications that are queued when it arrives, and a join is queued when its last member settles.

**Open.** No fix was attempted. A proof that waited for every incomplete join could wait for ever, because the other member may depend on that proof.
The case in which both members had settled has no such obstacle.

**Test.** `known/proof_before_join --backlog --duration-s 20`, an expected failure.
