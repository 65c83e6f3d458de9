# A lost shard denied a keyed call that had run

**Found by** a model acting as tester, on real processes.

**Symptom.** While a forced shard waited for `replace-shards`, the HTTP repeat of a keyed call got `conflict` with `outcome_unknown` false, at each node that had not cached the name.

**Cause.** Such a shard reports an unknown outcome only for requests within a session. The node first opens its sessions, and passed on that definite refusal.

**Fix.** For a keyed request, a `Conflict` from an open or from a query of a predecessor's keys has an unknown outcome.
The first fix missed `GET results/{key}` and `vatwork call --idempotency-key`, as another model found.

**Tests.** `operator/lost_shard_denies_keyed_call`, and `operator/lost_shard_denies_keyed_command`, also with `--fetch`.

**Cost.** A new key reads as unknown too, until the shard is replaced.
