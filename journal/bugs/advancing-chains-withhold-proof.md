# Advancing promise chains withheld a proof

**Found by** a model acting as tester, with 20 ms of delay on each link. It is a regression of [the poll for each link](leg-to-resolved-chain.md).

**Symptom.** A contract sends legs to 100 unresolved promises, and exits. A broker fulfils 20 of them each second with new unresolved promises. The contract has no proof after 20 s, and gets it once the broker stops.

**Cause.** `record_waiting_message` restarts the termination's poll for every link, also for one that was resolved after the termination. The limit of 64 links applies to each message, so 100 messages allow 6,400 restarts.

**Fix.** Each [outcome barrier](outcome-barrier.md) moves every message past a link that was resolved before the termination. So a message needs another barrier only if it has passed more links
than there were barriers, and a barrier in progress is not abandoned. All messages together take at most 65.

**Tests.** `proof_does_not_wait_for_a_chain_of_promises_that_grows_after_the_termination`, `known/advancing_chains_withhold_proof`.
