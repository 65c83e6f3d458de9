# Slow links withheld a proof

**Found by** a model acting as tester. It was a regression of [the complete poll](delayed-follower.md#without-limits).

**Symptom.** With 200 ms of delay on each link, and unrelated components that watched other shards' promises, a contract had no proof after 30 s. Every shard was healthy.

**Cause.** That traffic makes a poll take all five rounds. They shared one timeout of 3 s, and a poll that expired began again with its first round.

**Fix.** Each round of a poll that can still complete for a termination has its own timeout. A shard's answer includes the items that were acknowledged during the poll, so that age now grows with the round.

**Cost.** Such a poll can take 15 s. A timer that falls due meanwhile still waits at most 3 s, but its own poll may not have begun by then.

**Still open.** On a loaded machine the proof took 12, 13, 26 and over 30 s, presumably because single rounds exceeded 3 s.

**Test.** `known/slow_links_withhold_proof`.
