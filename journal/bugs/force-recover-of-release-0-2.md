# `force-recover` failed for a survivor of release 0.2

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The node answered ``unknown field `force_sole_voter.log_position` ``.
- **Cause:** [An earlier fix](delayed-force-recover.md) added that field.
- **Fix:** `force-recover` and `vouch` leave their new fields null for a node of release 0.1 or 0.2, which therefore has no protection from a delayed request.
- **Test:** `operator/force_recover_of_release_0_2`.
