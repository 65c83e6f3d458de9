# A key expired in a former shard during its repeat

**Found by** a model acting as tester, on real processes.

**Symptom.** A repeat was submitted 2 s into a retention of 15 s, while its session's shard was paused for 30 s. It ran again.

**Cause.** `check_other_shards` asks only whether a key is stored now. The first attempt found it, but waited for the paused shard. A resend found none, and `key_deadline` covers only the session's own shard. See [the check](repeat-after-deploy.md).

**Fix.** None yet.

**Test.** `connectors/key_expires_in_former_shard` is expected to fail.
