# Advancing promise chains withhold a proof

**Open.** Found by a model acting as tester, with 20 ms of delay on each link. It is a regression of [the poll for each link](leg-to-resolved-chain.md).

**Symptom.** A contract sends legs to 100 unresolved promises, and exits. A broker fulfils 20 of them each second with new unresolved promises. The contract has no proof after 20 s, and gets it once the broker stops.

**Cause.** `record_waiting_message` restarts the termination's poll for every link, also for one that was resolved after the termination. The limit of 64 links applies to each message, so 100 messages allow 6,400 restarts.

**Test.** The expected failure `known/advancing_chains_withhold_proof`.
