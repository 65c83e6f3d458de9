# After a move, a component trapped on streams that it already used

**Found by** two models acting as testers, on real processes. A drain or automatic placement sufficed.

**Symptom.** 80 components of one module had a stream each, in two shards. Once they shared a shard, 16 trapped at every append, with `module_stream_count=65`.
The names also stayed taken for seven days in a shard that the components had left, and the first append of a new component trapped there.

**Cause.** The events are stored in the home, but the host counted their names toward its own limits.

**Fix.** A host counts such names apart, for each home and module, and refuses only what would alone exceed the home's 1,024. They count toward no limit of the components that are in their homes.
The conversion deletes the names that 0.4 has stored for visitors.

**Other options.** Refusing the move would block a drain. Keeping the limit of 64 for each home would still trap a component that appends to more than 64 streams of other modules,
because only the home knows who created a name. Copying the home's names with each move would have kept expired ones alive between hosts.

**Tests.** `move_makes_no_append_trap_in_the_host_or_in_the_home` and `moved_component_has_a_limit_of_names_and_leaves_those_of_its_home_free` failed with the fix disabled. The conversion has a test too.
`names_are_limited_for_each_module_and_shard_until_their_events_expire` had a second case, which asserted that visitors use up their host's limits. The second test replaces it.

**Cost.** A module whose components have left their home can create 1,024 names in each host instead of 64, so the home can have more than 1,024.

**The simulator reported these rows as a leak** (`consumer_reads_each_committed_event_once_and_in_order`, seed 0, `streams: 12`). Its check allowed one row for each shard, which was true only while
a host's own names and its visitors' shared a row. The new rows are no leak: they expire with the retention, which a run does not reach. Raising the bound to the square of the shard count
would have accepted any name. The check now compares each shard's names with the only possible ones: the stream itself, and one for each other home.
