# Slow links withheld a proof

**Found by** a model acting as tester. It was a regression of [the complete poll](delayed-follower.md#without-limits).

**Symptom.** With 200 ms of delay on each link, and unrelated components that watched other shards' promises, a contract had no proof after 30 s. Every shard was healthy.

**Cause.** That traffic makes a poll take all five rounds. They shared one timeout of 3 s, and a poll that expired began again with its first round.

**Fix.** The [outcome barrier](outcome-barrier.md) has no timeout for its first round. That of later rounds begins at 10 s and doubles, and exists only because a replaced shard can have lost what it reported.

**Failed attempt.** With a timeout of 3 s for each round, the proof took 12, 13, 26 and over 30 s on a loaded machine.

**Failed attempt.** With a timeout of 10 s for each round after the first, the proof took 11 and 12 s in two runs. But `proof_in_a_result_follows_a_delayed_watch_and_precedes_a_timer` failed.
By reading, a round that waits for a failed link then holds the proof for 10 s, although the next poll would omit that link.

**Tests.** `proof_arrives_although_each_round_trip_outlasts_the_timeouts_of_polls_and_barriers`, `known/slow_links_withhold_proof`.
