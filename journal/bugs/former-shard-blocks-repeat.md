# A former shard blocked a stored repeat

**Found by** a model acting as tester, on real processes.

**Symptom.** A session had a constant shard, and the former shard of its target's name was down. The repeat of a key that this session stored got no answer. It did before `05a6cb66`.

**Cause.** `check_other_shards` queries the session's own shard only after another has answered, and `query_key` waits for an unavailable shard. See [the check](repeat-after-deploy.md).

**Fix.** The node queries the session's own shard first, and forwards the command if that stores the key.

**Cost.** One more query for each new key after a move. A new key still waits for every shard of the name, because any of them can store it.

**Test.** `connectors/former_shard_blocks_repeat`.
