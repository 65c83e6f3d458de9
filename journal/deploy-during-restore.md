# A deployment made an interrupted restore impossible to finish

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** `deploy --dedicated` succeeded during an interrupted restore. Every repetition of the restore then failed, because the new shard was in use.
- **Cause:** Only the shards that the restore had reached refused work.
- **Fix:** The control group refuses modules while a restore is unfinished, and `deploy` uploads its module before it spawns.
- **Limit:** A spawn that names an already restored module by its hash, in a shard that was added during the interruption, is not refused. The repetition then fails as before. A model reproduced that on real processes, and `known/spawn_blocks_unfinished_restore` is expected to fail.
- **Tests:** `operator/deploy_blocks_unfinished_restore`.
- **Cost:** None.
