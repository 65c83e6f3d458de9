# A dry run failed for a component that ended meanwhile

**Found by** a model acting as tester, on real processes.

**Symptom.** `--dry-run` said that the rollout would fail when a contract terminated during it. The rollout skipped that contract and completed.

**Cause.** The preview counted every refusal as a failure.

**Fix.** Both use `is_target_outdated`.

**Test.** `user/dry_run_fails_for_ended_component`, which fails on 0.4.

**Cost.** None.
