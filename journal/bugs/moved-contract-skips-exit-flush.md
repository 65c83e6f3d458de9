# A moved contract's proof overtook the result that it relayed

**Found by** a model acting as tester, on real processes.

**Symptom.** A contract followed a bank's promise and was moved. After a failover of its new host, the escrow got its proof before the payment, and refunded a paid trade.

**Cause.** An exit skipped its flush if the epoch in the component's ID was the leader's, and that leader had seen no dependency. A foreign component's epoch is its home's.
Shards with the same first leader begin with the same epoch, so the two were often equal.

**Fix.** `HolderId::get_local_epoch` is `None` for a foreign component, which therefore always scans its dependencies. Nothing is stored, so it also holds for components that 0.4 has moved.

**The same mistake.** Every use of an ID's epoch or shard in the kernel was read. Four more took another shard's epoch for their own, and changed only delays: the two that choose between a private proof
and an ordinary one, the wait for the scan after the switch from 0.3, and the permits of back-off. They are fixed, and have no test.

**Test.** `proof_follows_a_relayed_result_in_a_host_whose_epoch_equals_that_of_the_home`. It failed with the fix disabled.

**Cost.** One scan at the exit of a moved component.
