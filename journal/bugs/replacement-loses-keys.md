# A keyed call ran again after `replace-shards`

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A payment to a component of an intact shard had completed. Its session's shard was lost and replaced, and the repeat paid again.
- **Cause:** The replacement deleted every row of the stale replica, including the sessions and their keys. A session calls components of any shard.
- **Fix:** Each session that can be opened by a key stays as an ended one, with its keyed results. An outcome that was pending, or needs references or a shared body, becomes `ResolverDropped`. These tables are edited in place, so an interrupted replacement keeps them too.
- **Tests:** `operator/replacement_loses_keys`, also with `--cli` and `--http`, and `key_holds_after_a_replacement_that_is_interrupted_after_any_step`.
- **Cost:** The command holds an entry for each session and each changed result in memory.
- **Limit:** A key that only the lost commits had is forgotten, as by any [forced survivor](../design/lost-shards.md#what-remains). The keys of sessionless HTTP calls [needed another fix](replacement-loses-sessionless-keys.md).
