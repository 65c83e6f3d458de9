# A proof overtook a result that contained another proof

Found by a model acting as tester, without a fault. A contract reported a seller's proof and exited. An escrow then watched the report, and asked a notifier for the contract's proof, which ran first.

The notifier's result waits for the watch in the [lane of held results](held-result-order.md). The report contains a proof, so `queue_notification` appends it to that lane, behind its waiter.

**Open; no fix was written.** Letting an awaited result pass would break the opposite case, in which the held result is a contract's last one and the awaited result holds that contract's proof. Telling them apart needs each outcome's decider, which neither promises nor channels record.

Test: the expected failure `known/proof_overtakes_result_with_proof`.
