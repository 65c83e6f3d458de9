# A forced control group made a revoked token valid again

- **Found by:** a model that read the journal.
- **How it showed:** After `force-recover 0` from a survivor that lacked a revocation, every node accepted the token, including those that had refused it.
- **Cause:** The recovered map supersedes all others, so nodes discarded the only records of the revocation.
- **Fix:** A node adopts no map that lacks one of its revocations. It names those tokens to the map's sender, which has the control group revoke them, even the last operator token. The node's stored map makes this survive a restart.
- **Limit:** The token is valid until a node that has the revocation runs and reaches the cluster. If none ever does, every remaining disk is as if the token had never been revoked; `known/forced_survivor_serves_stale_state --revocation` shows that. Only invalidating every token at each forced recovery would cover it. That was not built: it would end the clients of all healthy shards, and a revoked operator token could itself run the recovery. A node's removal can still be lost.
- **Also rejected, not built:** Having `token revoke` keep a local list that `force-recover` repeats. It helps only if both run on one machine, and the token is valid until the repetition commits.
- **Tests:** `revocation_that_a_forced_control_group_has_lost_is_repeated_by_any_node_that_has_it`, and the same script with `--informed-node`.
- **Cost:** One new peer message.
