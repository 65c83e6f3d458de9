# A former shard blocked a stored repeat

**Found by** a model acting as tester, on real processes.

**Symptom.** A session had a constant shard, and the former shard of its target's name was down. The repeat of a key that this session stored got no answer. It did before `05a6cb66`.

**Cause.** `check_other_shards` queries the session's own shard only after another has answered, and `query_key` waits for an unavailable shard. See [the check](repeat-after-deploy.md).

**Fix.** None yet.

**Test.** `connectors/former_shard_blocks_repeat` is expected to fail.
