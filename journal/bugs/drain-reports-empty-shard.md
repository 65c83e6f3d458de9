# `drain-shard` reported an empty shard that then received a component

**Found by** a model acting as tester, on real processes.

**Symptom.** A move had been accepted before the drain, and waited for a paused shard. The command ended with exit code 0, and the component then arrived and stayed.

**Cause.** Only an offer was checked against the drain, and the command ended after two empty lists. A spawn that had yet to start was in no list either.

**Fix.** The destination stores each offer that it accepts, until the move commits or is cancelled. When it begins to drain it asks those sources to abort. The command ends only once the shard knows
of the drain, and has no such offer, no arriving image and no pending spawn. After about 30 s it fails, and names the sources.

**Other options.** Letting sources abort when their own map changes leaves the race for a source whose map is late, or whose image is in a stalled channel. No timeout in the destination bounds that either.

**Tests.** `draining_shard_gets_no_component_once_it_expects_none` begins the drain in each round of a move, with failovers. It failed with the stored offers disabled.
`pending_arrivals_include_a_spawn_until_its_start_has_ended` tests the new query.

**Cost.** Two writes for each move, in commits that it makes anyway, and one item for each abort. A drain cannot finish while a source with an accepted move is unavailable.
A spawn request that is still in a channel is covered only by the second between the last two lists.

**Regression.** The simulator found a leaked row of `accepted_offers` in seed 120 of `seeds_with_moves_keep_every_guarantee`. The source was lost and replaced, and its replacement knew of no move to cancel.
Only a drain would have removed the row. A replacement now sends a `Cancellation` for each offer of its shard that a survivor stores.
