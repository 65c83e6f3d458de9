# A waiting Python import blocks release and close

**Found by** a model acting as tester, on real processes.

**Symptom.** While the control group is down, one import that has timed out makes `release_references` and `close` time out in a healthy shard.

**Cause.** The `AFTER_ACKS` lane also waits for the `IMPORTS` lane.

**Fix.** None yet.

**Test.** `connectors/pending_import_blocks_release`, which is expected to fail.
