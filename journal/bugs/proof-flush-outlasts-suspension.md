# A proof passed a result that was relayed during a suspension

**Found by** a model acting as tester, on real processes.

**Symptom.** A contract exited while an escrow was suspended. A relay then began to follow the contract's result, which the escrow watched. After `resume` the proof ran first.

**Cause.** A proof's flush ran once, at its arrival, however long the proof then stayed queued.

**Fix.** The end of a suspension forgets the component's flushes, as a failover does. Repeating any flush above some age was rejected: under a backlog the second one grows old too, and the order would depend on a clock.

**Test.** `proof_follows_a_result_whose_follower_was_added_before_its_receiver_was_resumed`, which failed without the fix.

**Cost.** One more flush for each `resume` with a queued proof.

## Left open

A follower that is added after the last flush has begun can be missed. Any flush ends before its proof runs, and the relay can follow in between, or after the proof has run.
Only a proof that waited for every unsettled watch of its receiver could prevent that, and a watch may itself wait for the proof.

`admitted/proof_overtakes_late_follower` shows it without a suspension: the proof waits for a join, and the relay follows a second after the flush. That window is not inherent, since the end of a join could repeat the flush as `resume` does.
