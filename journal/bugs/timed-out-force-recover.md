# A `force-recover` took effect long after its timeout

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The command timed out, and the operator recovered from another survivor. The request then reached the first one, so both confirmed writes, and one side's were lost.
- **Cause:** [The log position](delayed-force-recover.md) fences nothing on a node that is cut off.
- **Fix:** `force-recover` and `vouch` name the node's uptime at which their command times out, and are refused from then on.
- **Tests:** `expired_overrides_are_refused` and `replication/delayed_force_recover_of_other_survivor`.
- **What remains:** A request that arrived in time, but whose answer was lost, still forces its node. If the operator then forces a second survivor, one side's writes are lost, so `--both` is expected to fail. Both used to delete their replicas, each on the other's word. Now [one is fenced and none is deleted](stopped-survivor-returns.md), which `--either-history` tests. `--both` passes whenever the first survivor happens to confirm nothing.
