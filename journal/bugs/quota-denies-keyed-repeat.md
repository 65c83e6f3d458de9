# The quota's refusal denied that a keyed call had run

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed HTTP call ran, its component moved, and the client reached its quota in the new host. The repeat got 400 with `outcome_unknown: false`. So did a repeat in another session, without a move.

**Cause.** The session applied its quota before it looked up the target's row of the key.

**Fix.** The lookup precedes the quota and admission. If the target is a promise or in another shard, no lookup is possible before the acknowledgement. The refusal then is `UncheckedKey`: `invalid` with an
unknown outcome. A `conflict` would have reached old Rust clients as unknown too, but would send the operator to look for a key instead of the quota.

**Test.** `quota_never_denies_that_a_key_has_run`, and the random model, `keys_behave_as_one_map_under_random_moves_failovers_deployments_and_quotas`. Both failed without the fix.

**Cost.** A new key that the quota refuses in another shard than its target's also has an unknown outcome. Repeating it with the same key is safe.
