# A keyed repeat that times out reads as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed `vatwork call` ran. Its repeat timed out while two of three nodes were paused, and printed `outcome_unknown: false` beside the message `the request may still take effect`.
A script that trusts the field would pay again under a new key.

**Cause.** The timeout precedes the submission, so `trace` is `None`. For a keyed call, `run` then treats only `Conflict` and `ShardLost` as unknown. This invocation had no effect,
but an unavailable shard can say as little about the key as a lost one.

**Fix.** With a key, every failure between reading the input and submitting the call has an unknown outcome, as [over HTTP](repeat-during-deploy.md). That replaces the cases for particular errors.

**Test.** `known/unavailable_shard_denies_keyed_call` and `keyed_failure_has_an_unknown_outcome_unless_it_is_malformed_or_its_key_was_looked_up`.

**Cost.** A keyed call with a misspelled name or a wrong configuration has an unknown outcome too.
