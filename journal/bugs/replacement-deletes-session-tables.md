# A replacement deleted two tables of the sessions that it kept

**Symptom.** A model acting as tester found it on real processes. After `replace-shards`, an open that had waited in a paused node undid a later `session close`. And every new keyed HTTP call to a moved component needed its replaced home, and hung in that shard's outage.

**Cause.** A list of tags said which tables a replacement keeps. `forced_closes` and `claiming_sessions` were added later, and not to the list, although one of them had code that edited its rows.

**Fix.** Each table in the schema declares its `ReplacementClass` beside its `MoveClass`, so an omission does not compile. Tables whose key begins with a session need no further code.
Classifying all tables found three more omissions: the traces of cached targets' results, the scopes of spawns that have yet to arrive, and the keys of cancelled spawns.

**Tests.** `delayed_open_does_not_undo_an_operators_close_after_a_replacement` and `replaced_home_still_reports_that_the_targets_have_all_its_sessionless_keys`. Both fail if those tables are deleted.

**Cost.** None.
