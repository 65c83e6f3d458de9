# A failover of a move's source left a row in the destination

**Found by** the simulator (`--streams --moves`, seed 81), after an unrelated change had shifted its timing.

**Symptom.** The leak check found one row in `accepted_offers`. The source had aborted a move, and lost its leader before that committed.

**Cause.** A departure is volatile, so a new leader sends no `Cancellation` for it. Only a drain of the destination removed the row.

**Fix.** A destination withdraws its remaining rows once it has had no offer for 60 s. A source commits or aborts within 15 s of an acceptance, and a withdrawal is safe at any time.
Storing the departures would have added a write and a table for a row that does no other harm.

**Test.** `accepted_offer_ends_after_a_failover_of_its_source`. Seen to fail without the fix.

**Cost.** One step, a minute after a shard's last offer.
