# Slow links withheld a proof

**Found by** a model acting as tester. It was a regression of [the complete poll](delayed-follower.md#without-limits).

**Symptom.** With 200 ms of delay on each link, and unrelated components that watched other shards' promises, a contract had no proof after 30 s. Every shard was healthy.

**Cause.** That traffic makes a poll take all five rounds. They shared one timeout of 3 s, and a poll that expired began again with its first round.

**Partial fix.** Each round of a poll that can still complete for a termination has its own timeout. A shard's answer includes the items that were acknowledged during the poll, so that age now grows with the round.

**Cost.** Such a poll can take 15 s. A timer that falls due meanwhile still waits at most 3 s, but its own poll may not have begun by then.

**Still open.** On a loaded machine the proof took 12, 13, 26 and over 30 s, presumably because single rounds exceeded 3 s.

**Failed attempt.** With a timeout of 10 s for each round after the first, the proof took 11 and 12 s in two runs. But `proof_in_a_result_follows_a_delayed_watch_and_precedes_a_timer` failed.
By reading, a round that waits for a failed link then holds the proof for 10 s, although the next poll would omit that link. Not tried: extend a round only while the links that it waits for make progress.

**Test.** The expected failure `known/slow_links_withhold_proof`, which often passes.
