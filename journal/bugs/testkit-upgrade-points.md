# The testkit skipped the first points of an upgrade

- **Found by:** a model acting as a tester.
- **How it showed:** With four queued messages, `for_each_step` never let a new module handle the first two.
- **Cause:** The old version keeps running while its shard fetches and stores the module, and the testkit ran a slice before each batch.
- **Fix:** The batches that store a module are sealed without a slice between them.
- **Test:** `connectors/testkit_skips_upgrade_points`.
- **Cost:** None.
