# A restart hid a dead letter from the alert

- **Found by:** a model.
- **How it showed:** After a restart, `vatwork_shard_dead_letter_count` was 0 although a letter had just been stored, so `VatworkDeadLetters` did not fire.
- **Cause:** The counter existed only in the leader's memory.
- **Fix:** Each shard stores how many letters are unreported, and a new leader's counter starts from that. A leader removes the row once it has reported it unchanged for 2 minutes. This replaces the volatile count of a replacement's letters, which had the same gap.
- **Designs that were not built:** With a cumulative count, or a count of the stored letters, the rules for a new series would fire at every later failover.
- **Tests:** `known/restart_hides_dead_letter` and `new_leader_counts_a_letter_until_one_leader_has_reported_it_for_two_minutes`.
- **Cost:** One commit, 2 minutes after the last letter. Successive leaders can count the same letter.
