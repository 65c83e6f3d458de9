# Later results extend a join's timeout

**Found by** a model acting as tester, on real processes and without a fault.

**Symptom.** A contract answers once and exits. The escrow's join also has 7 promises that the contract made follow a bank's, which settle 5 s apart. The proof arrives after 36 s instead of 10 s.

**Cause.** `add_joined_result` renewed the deadline and kept the lower number, also for a result that is relayed after the proof of its callee was issued.

**Fix.** Only a result whose origin names a component renews its deadline. Dropping the callee altogether would have missed tail calls, which no origin names.

**Test.** `known/proof_follows_slow_join`.
