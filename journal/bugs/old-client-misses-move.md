# Release 0.3's client retries a query about a moved component without end

**Open.** Found when 0.3's `bench settlement` [hung in its audit](../design/release-proof-0.4.md#the-switch-from-03) on nodes of 0.4, after 48 automatic moves.

**Symptom.** On three local nodes, after one `move`:

| Command of 0.3 | Result |
|---|---|
| `inspect`, `logs`, `dead-letters`, `upgrade`, `rollback`, `deploy` to the same name | No answer within `--timeout` |
| `call`, `list`, `suspend`, `resume`, `migrate`, `terminate` | Success |

0.4's `inspect`, `logs`, `dead-letters` and `upgrade` answer at once, so the cluster does not hang. After a move back to the shard in the component's ID, 0.3's `inspect` and `logs` work again.

**Cause.** 0.3's `Operator` sends each query to the shard in the component's ID. That shard refuses with `Moved`, which is [`overloaded` with a `host`](../design/following-moves.md#queries) on the wire, and a delay of 1 s.
0.3 ignores `host`, and retries `overloaded` without a limit. The benchmark's audit calls `get_component` for every running component. That explains its hang by the code; the benchmark was not run again.

**Recommended fix.** The node follows `Moved` for the `Inspect` requests of a client that does not declare that it follows `host`, as it already does for `get_generation`.
Those pending requests need their own limit, because they accumulate while a host is unavailable. The smaller alternative is a final refusal for such a client, which tells it to update. It must not be `not_found`.
Neither was built: the bug was found just before the release.

**Until then,** update these clients with the nodes, or run 0.4's `cluster placement off` as soon as the nodes have started. 0.3 has no such command, so a component can move before that; `move` it back.

**Test.** The reproduction `known/client_of_release_0_3_misses_move`.
