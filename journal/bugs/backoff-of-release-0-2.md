# A proof overtook errors whose back-off began under release 0.2

**Found by** a model acting as tester, without a fault.

**Symptom.** An escrow multiplied its retries to a contract under release 0.2. The nodes were upgraded, and the contract was terminated. Over 80 of its errors followed its proof.

**Cause.** A proof ends the back-off of the watchers in `delayed_results`. Format 2 has no such table, and no conversion filled it.

**Fix.** The conversion of each alarm adds the row if its watcher has a result or a component's error.

**Cost.** The conversion reads each alarm's watcher and that watcher's promises.

**Test.** `known/proof_overtakes_error_of_release_0_2`.
