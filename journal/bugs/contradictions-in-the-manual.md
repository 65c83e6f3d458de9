# The manual contradicted itself, or promised less than the requirements

**Found by** a model that listed every promise of the documents.

Each statement below was checked against the code. The text was corrected where the behaviour is right and the statement was never true.

| Statement | Settled as |
|---|---|
| Status, inspection and backups are for operators only (the `.proto` files) | Viewer and backup tokens exist for them. |
| `identify` is for operators only | Any client can identify an upgrade marker. |
| `NoSuchMethod` and similar reasons mean no effect | Deliveries before a tail call are separate transactions, and cannot be rolled back. |
| The outcome follows from all causes | The innermost 8 are kept, and the innermost decides whether the outcome is unknown. |
| A session ends with its token | It ends with its last token, which rotation needs. |
| `vouch` is audited only if the node keeps running | The stronger statement holds: the record is on its disk. |
| Overload refuses only calls that would wait too long | It also refuses the methods that feed an overloaded queue. |
| An upgrade is one log entry | It is one atomic commit, which can span entries. |
| `start` may run for about 100 ms | The limit is 150 ms of CPU time, and more for a large root. |
| Only the storage quota is configurable | Two other limits are too. |
| No guarantee depends on a clock, but a sole founder listened for 600 ms | Fixed: [founding needs a permit](reinstalled-founders.md). |

These requirements hold only with the conditions that the manual states:

| Promise | Condition |
|---|---|
| Delivery despite crashes | A shard's fault tolerance. Beyond it the shard waits, and only an operator's explicit command gives up commits. |
| Exactly once | A delivery that traps counts as the delivery, unless `on_trap = suspend`. |
| References stay intact | Durable objects only. A transient object is the old version's memory. |
| Per-sender order | A message to a promise has no receiver until the promise resolves. |
| Names are never reused | After a restore this rests on a random generation of 32 bits, because two clusters that never communicate cannot agree on a counter. |
