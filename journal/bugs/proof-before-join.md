# A proof ran before a join that held its contract's result

**Found by** a model that checked recorded histories, on real processes: once in `known/random_final_outcomes --seed 9107`, and then in 80 of 3,860
trades with a backlog and no fault. Without the backlog, none of 12,945 showed it.

**Symptom.** An escrow joined a contract's result with a call to itself. The contract's proof ran first, so an escrow that refunds on the proof refunds a paid trade.
In 79 cases the other call was still pending. In one it had already run, which first looked like a second bug: that proof had been queued before the call ran.

**Cause.** A proof followed only the notifications that were queued when it arrived, and a join is queued when its last member settles.

**Fix.** A result in an incomplete join counts as a pending watch for the proofs of its callee, its decider and its followers, by whatever route they arrive. It keeps the number of its subscription, so a result that
arrives after the proof holds it too. A row tells a new leader whose proofs to hold.
The first version [held unrelated proofs](serialized-held-proofs.md), [stopped timers](join-stops-timers.md) and [delayed failovers](joins-delay-failover.md).

**Rejected, not built.** Waiting for the events in the escrow's own inbox would have passed the first test, and helped no join with another component's call.
Making the join an ordinary pending watch would have delayed every other proof.

**What remains is inherent.** The other member can be a promise that the proof's handler resolves. Then the join cannot run first, and a proof that waited for it would never run.
The kernel cannot tell that program from one with a slow member, so release 0.3 ended the wait 10 s after the result. [Since then](../design/proof-flushes.md) the proof waits without a limit, and that program hangs.

**Tests.** `known/proof_overtakes_incomplete_join`, and the kernel's `causal_order::incomplete_joins`. `known/proof_before_join --backlog` is the randomized workload.

**Cost in 0.3.** Such a proof is up to 10 s late. If it is in a message or a result, the receiver's later timers wait with it. After a leader change it waits the whole 10 s, even if the join completes.
