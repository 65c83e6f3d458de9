# A keyed repeat that times out reads as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed `vatwork call` ran. Its repeat timed out while two of three nodes were paused, and printed `outcome_unknown: false` beside the message `the request may still take effect`.
A script that trusts the field would pay again under a new key.

**Cause.** The timeout precedes the submission, so `trace` is `None`. For a keyed call, `run` then treats only `Conflict` and `ShardLost` as unknown. This invocation had no effect,
but an unavailable shard can say as little about the key as a lost one.

**Open.** No fix was attempted. With a key, every failure to reach the session could be unknown.

**Test.** `known/unavailable_shard_denies_keyed_call`, an expected failure.
