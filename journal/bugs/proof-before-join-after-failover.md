# A proof runs before a join after a leader change

**Found by** a model acting as tester, on real processes.

**Symptom.** During a partition an escrow joined a contract's result and was sent its proof, and another component watched 200,000 remote promises. The partition ended as the escrow's leader was killed.
The proof ran before the join in 4 of 10 runs, and in none that kept the leader or had few watches.

**Cause.** Inferred from the code. A new leader numbers pending watches with scans. If the result arrives before its scan, `assign_number` allocates a new number, which is above the proof's end.
The proof then waits only for the scans, and not for the [join](proof-before-join.md).

**Fix.** While a scan is running, such a result takes the first scan's number, which is below the end of every proof that the scan holds.

**Test.** `known/proof_overtakes_join_after_failover`. Its trigger is a race, and it needs a failover within 10 s, so it runs only when selected.
