# A queued proof overtook the result of a later watch

Found by a model acting as tester, without a fault. A contract sent an escrow a promise, resolved it and exited, while the escrow was 20 messages behind. The escrow watched the promise, and got the proof before the result.

Pending watches were checked when the proof joined the inbox. A proof that waits for the terminated component's messages now [checks them](relayed-proof.md) after the last one.

Such a proof is a [held result](held-result-order.md), which at first [held other senders](final-messages-block-senders.md). By reading, a watch that any other queued event makes is still not covered. It counts as made after the proof arrived.

Test: `known/queued_proof_overtakes_watch`, also with `--running`.
