# A Rust client of release 0.2 read a key's conflict as a lost shard

**Found by** a model acting as tester, on real processes. A regression of [reporting that conflict as unknown](repeat-after-deploy.md).

**Symptom.** A program that reused a key with other arguments got `ShardLost` on a healthy cluster, so its `Conflict` arm no longer matched.

**Cause.** Release 0.2 decodes `conflict` with `outcome_unknown` as `ShardLost`.

**Fix.** That conflict sets a new field, `Refusal.is_key_ambiguous`, instead.

**Test.** `known/conflict_reads_as_lost_shard`.

**Cost.** Libraries of 0.2 ignore the field, and read the conflict as definite, as they do with nodes of 0.2.
