# A `force-recover` took effect long after its timeout

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The command timed out, and the operator recovered from another survivor. The request then reached the first one, so both confirmed writes, and one side's were lost.
- **Cause:** [The log position](delayed-force-recover.md) fences nothing on a node that is cut off.
- **Fix:** `force-recover` and `vouch` name the node's uptime at which their command times out, and are refused from then on.
- **Tests:** `expired_overrides_are_refused` and `replication/delayed_force_recover_of_other_survivor`.
- **What remains:** A request that arrived in time, but whose answer was lost, leaves [a voter that runs on](returning-voters.md).
