# Review of the node, the clients and the benchmarks

A model that wrote none of it read the changes since 9cbdc53 in replication, host, control, node, gateway, api, client, cli,
backup, launcher, bench and the Python client. [Another review](speed-change-review.md) covers the other crates.

## Faults

Each of the first three has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A monitoring token could open sessions ([audit](audit.md#findings)). | 82561da |
| A shard counted as healthy while a replica was a learner (audit). | 58afc81 |
| Each backup cut held responses for its own 500 ms, so overlapping cuts could hold one until 16 MiB had accumulated. | 2db65a7 |
| `Overloaded` was documented as "never delivered", although an earlier submission of the same key may have been. | df446d2, in the documentation |
| A `settlement` result did not show `--upload-early`, which takes the compilation out of the upgrade. | 5146915 |

By reading only: a refusal for overload is final just if it is stored under the command's sequence number, or answers the only attempt
of a keyed message. No node duplicates a request. Earlier campaigns change timing alone, since recovery still gates each vote.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `recovery_model`, three voters | Symmetry reduction | Weaker: it merges followers' commit indexes, and so could miss a log truncated below one. af0b69f runs them unreduced again, and they pass. |
| `recovery_model`, five voters | The same | The two existing models have at most one entry, so that check cannot apply. The new model with two entries has this limit. |
| The model of three rollbacks among five voters | Removed in 8f01148 | It was new, ignored, and sought a counterexample beyond the tolerance. |
| `overload_delays_calls_without_losing_or_reordering_them` | Sets `sheds_load: false` | That is the former default. A new test covers the present one. |
| The new overload tests | 201b033 submits until the queue is full | The counts and order are still exact. The Python bystander now has its own session, so it no longer shows that a flooded session reaches another target. Unit tests of both limiters do. |
| The new test of a snapshot that outlasts the retention | Appends twice as often, from the start of a snapshot | Accepted: it now confirms that a snapshot is sent. |
| Module downloads in the control and host tests | Read in chunks | Every byte is still compared, and the rate limit has an exact count. |
| `limits.rs`, `backup.rs`, `protocol.rs`, the dispatcher's and the generator's fixtures | Shared set-up, new fields | Same limits and assertions. The backup test reads unpaced, as before. |
