# A repeated restore clears a shard that is in use

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** One node was down during a restore's final steps, so the other shards served and were reported as healthy. A shard was added, and a session in it made 5 keyed calls. The repeated restore exited with 0, and that session was gone. A component deployed there afterwards sent 10 messages: the first 5 never arrived, and the others did. With a component in the added shard, every repetition was refused with `the shard is in use`.
- **Cause:** `restore_backup` in `crates/backup/src/restore.rs` sends `Begin` to every shard of the current map, even after others have resumed. `ShardLoader::run_step` in `crates/kernel/src/backup/loader.rs` deletes all rows of a shard without components, including its sessions and channels. Its peers keep their sequence numbers, and drop its next segments as duplicates. `Controller::add_shard` is not refused meanwhile.
- **Fix:** While a restore is unfinished, the control group adds only the shards that the restore requests, which it knows by their key's prefix. A run that was paused could list a shard that was added after another run had finished, so each run checks after listing the shards that the restore is still unfinished.
- **Rejected:** Leaving an added shard out of the repetition. It could have sent frames to a shard that the repetition has yet to clear.
- **Overlapping runs:** Both could list the shards before either added a missing one. `create_shards` gave each addition a random key, so both added one. The run that got the higher ID failed with `could not form because a node was down`, and the other never sent `Begin` to that surplus shard, which served. If that run was interrupted in its final steps, a third one cleared the shard. A model found this by reading the code, and another confirmed it on real processes: the session and the first 5 of 10 later messages were lost, as above. Each addition's key now ends with the required shard ID, so the control group deduplicates the runs' requests.
- **Tests:** `operator/repeated_restore_clears_shard`, `operator/repeated_restore_clears_shard --spawn`, `operator/paused_restore_clears_shard`, `known/spawn_blocks_unfinished_restore`, `operator/repeated_restore_clears_shard --concurrent`.
- **Cost:** `cluster add-shard` is refused until the restore has finished. One more request for each restore.
