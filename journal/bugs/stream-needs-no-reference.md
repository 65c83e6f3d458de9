# Any component could use up a shard's stream names, and can still forge events

**Found by** a model acting as tester, on real processes.

**Symptom.** 16 modules created 64 streams each, and another application's first append in that shard trapped. A component without any reference also appended to `trades`, and its flood expired the exchange's unread events.

**Cause.** The limits were for the shard and for a module's name, which its author chooses. So one module that took the exchange's name could use up the exchange's 64 too.

**Fix, for the names.** A name counts toward the root of its creator's spawn tree and its module's name. Only a session creates a root, so no component can choose that. The shard's limit is gone.
A host's rows for visitors name the root too. The names that 0.4 has stored count toward nobody until they expire.

**Test.** `names_are_limited_for_each_spawn_tree_until_their_events_expire` replaces a test that asserted the shard's limit, and `moved_component_has_a_limit_of_names_and_leaves_those_of_its_home_free` has a second visitor.
A model acting as tester found that neither spawned a child, and that the simulator's check for leaked names had come to accept a home that does not exist. The first now has two descendants, and the check is exact again.
Both failed with the root left out of the creator. The simulator's check of leaked names accepts any root in a visitor's row.

**Cost.** A shard's names now grow with its deployments. Creating one, and each step of the retention, scans them all. Each append formats one more string.

## Left open

Forging (`admitted/stream_needs_no_reference`) and flooding (`known/flood_expires_other_events`) have one cause: nothing says who may append. A fix is possible, and was not built. These options were only reasoned about.

| Option | Verdict |
|---|---|
| A stream belongs to the first module name or tree that appends | Each shard would decide alone, so a forger needs only another shard. A name can be copied, and 6,000 separately deployed accounts are 6,000 trees. |
| The control group records the first appender | Each first append would wait for it. A forger that comes first owns the stream, and the next version of a module is a stranger. |
| A label grants a stream | A spawner chooses its children's labels, and no command changes one, so no upgrade could add a stream. |
| Retention takes from the largest producer first | It ends the flood only. Beside 100 quiet producers, a hub with half of the bytes would keep a fiftieth of its present history, so correct consumers would get `cursor_expired`. |
| An operator may restrict a stream | An option: the default would stay open. |
| **The cluster map lists each stream's writers by the root of their tree, and a missing entry denies** | Right. A cluster of 0.4 would start with an entry for everyone. It needs a request in each interface, and every procedure that deploys a producer to a new cluster needs one more step, without which its appends trap. |

Nothing in a deployment of 0.4 tells the forger from a second, intended producer, so every fix that is safe by default refuses such a producer until an operator names it.
