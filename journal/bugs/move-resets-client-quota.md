# A move removed closed sessions from their client's quota

**Found by** a model acting as tester, on real processes.

**Symptom.** A client whose dead letters had reached its quota was admitted again after each move of their component, and stored 3.8 times its quota.

**Cause.** The source ended a letter's charge before the destination's report arrived. The session's shard then saw a closed session without charges, and deleted its link to the client.

**Fix.** The source first charges one byte for each session in a page, and the destination ends that byte after its own report (`ImageChargeFence`). Messages between shards already had such a fence.
Sessions that 0.4 has already unlinked stay uncounted until their letters are discarded, because nothing records their client.

**Test.** `dead_letters_count_after_their_session_has_closed_until_they_are_discarded` now also moves the component, and recounts after each round. It failed with the fix disabled.

**Cost.** Three small items for each such session in a page.
