# A deployment made an interrupted restore impossible to finish

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** `deploy --dedicated` succeeded during an interrupted restore. Every repetition of the restore then failed, because the new shard was in use.
- **Cause:** Only the shards that the restore had reached refused work.
- **Fix:** The control group refuses modules while a restore is unfinished, and `deploy` uploads its module before it spawns.
- **First fix incomplete:** A spawn that named a restored module by its hash, in a shard that was added during the interruption, still blocked the restore, as another model showed. [Adding a shard is now refused](repeated-restore-clears-shard.md) too.
- **Tests:** `operator/deploy_blocks_unfinished_restore`, `known/spawn_blocks_unfinished_restore`.
- **Cost:** None.
