# A waiting Python import blocks release and close

**Found by** a model acting as tester, on real processes.

**Symptom.** While the control group is down, one import that has timed out makes `release_references` and `close` time out in a healthy shard.

**Cause.** The `AFTER_ACKS` lane also waited for the `IMPORTS` lane.

**Fix.** It no longer does. Either order is safe: a release skips a name that was [imported again](raw-grpc-races.md), an import after the release adds the name again, and one after the close is refused.

**Test.** `connectors/pending_import_blocks_release`.

**Cost.** An import that is still waiting when its session closes gets `UnknownSessionError`.
