# A key expired in a former shard during its repeat

**Found by** a model acting as tester, on real processes.

**Symptom.** A repeat was submitted 2 s into a retention of 15 s, while its session's shard was paused for 30 s. It ran again.

**Cause.** `check_other_shards` asks only whether a key is stored now. The first attempt found it, but waited for the paused shard. A resend found none, and `key_deadline` covers only the session's own shard. See [the check](repeat-after-deploy.md).

**Partial fix.** If the session's own shard has not answered within 250 ms, the node queries the others without it, and refuses a key that one stores.

**What remains.** If no attempt reaches the former shard before the expiry, or the refusal is lost, the call runs again. That shard removes an idle session together with its record of expired keys,
and `key_deadline` is in another shard's service time. A fix needs a record that outlives the session, and the request's age from each client. It was not built.

**Cost.** If both sessions store a key and the session's own shard is that slow, a repeat is refused with an unknown outcome instead of answered.

**Test.** `connectors/key_expires_in_former_shard`. Its `--paused-client` is expected to fail.

**Fixed in 0.4.** The target [stores each key](../design/keys-at-their-target.md), so no choice of session runs it again.
