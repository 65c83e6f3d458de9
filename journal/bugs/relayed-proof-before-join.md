# A relayed proof overtakes a join that backs off

Found by a model acting as tester. On one healthy node, an escrow joined a contract's payment with a repeated rejection. A notifier answered with the contract's proof, which ran before the join.

`queue_notification` ended the [back-off of such joins](joined-result-order.md) only for a proof that is not a result. A result that contains a proof now ends it too.

Test: `known/relayed_proof_overtakes_join`.
