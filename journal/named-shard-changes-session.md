# A session key found another session after a second name used it

**Found by** a model acting as tester, on real processes.

**Symptom.** A Python program opened `open_session(shard=client.find_shard(name), key="payments")` for two names. One had moved to the other's shard. A keyed call and its repeat both ran on one component. This is a regression of [the search of earlier shards](repeat-after-deploy.md).

**Cause.** `find_session_shard` returns the first shard that has the session key, starting with the current one. The call was stored in the earlier shard, and the second name then created a session in the current one.

**Fix.** None yet.

**Test.** `connectors/named_shard_repeats_call` is expected to fail.
