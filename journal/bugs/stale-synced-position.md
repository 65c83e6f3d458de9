# A stale position file made intact stores count as damaged

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** An upgrade was undone by copying the saved directories over the current ones. Release 0.2 served from them. After the second upgrade every store counted as damaged, and the cluster did not recover.
- **Cause:** Release 0.2 neither updates nor deletes [`synced-position`](erased-log-tail.md), and the new build trusts that file in a store of format version 2.
- **Fix:** `Store::open_existing` durably deletes the file before it raises `format_version`.
- **Test:** `replication/stale_position_blocks_upgrade`.
- **Cost:** None.
