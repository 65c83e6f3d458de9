# A stream's reader took its cached map for complete

**Found by** models acting as testers, in three ways: a Rust client was idle while a shard was added, a node that served HTTP was paused meanwhile, and a client outlived two restores of one
backup, whose maps have unrelated versions. A final page then lacked the new shard's events, and a chain from `end` yielded its old ones.

**Cause.** The list of partitions came from the client's topology or the node's map. The Rust client compared versions afterwards, but the node that announced them could be stale too.

**Fix.** `ListShards` asks the control group. Every first page and every page without `wait` uses a new answer, and a waiting one an answer of at most 8 s ago. The comparison of versions is deleted.
Asking for the shard after the highest known one was rejected, because abandoned shards leave gaps among the IDs.

**Cost.** One more round trip and control commit for such a page. Without the control group events are still read, after one delay of 2 s, but `end` fails and no page is final.

**Tests.** `shard_that_the_cached_map_lacks_is_part_of_the_end_and_of_every_final_page` and `without_the_control_group_events_are_read_but_the_end_is_unknown`, which fail without the fix.

A client still ignores a topology with a lower version than one that it has seen, which can only lengthen its routes.

**Misleading error.** A model acting as tester found that `stream read` then said that the events of `partitions=0` were missing, though the control group has none, and that the table in
`docs/control-plane.md` omitted streams. Both errors now name the control group, and the table has the cost. No test asserts the wording.
