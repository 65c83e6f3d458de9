# Termination cancelled a leg to a chain of resolved promises

**Found by** a model acting as tester, without a fault.

**Symptom.** Eight promises of two other shards were each fulfilled with the next. Two seconds later a contract sent a leg to the first, and exited. The leg became a dead letter.

**Cause.** Each link takes a subscription and an answer, but the termination's [poll](leg-to-resolved-promise.md) ends after five rounds.

**Fix.** When a message of a terminated component begins to wait for another promise, the proof needs a poll that begins after that. The limit of 64 links for each message bounds these polls.

**Cost.** Up to one poll for each link.

**Test.** `known/termination_cancels_chained_leg`.
