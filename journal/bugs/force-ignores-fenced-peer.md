# `force-recover` ignores a newer, fenced replica of the same history

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The lagging voter's log ended at index 18, and the fenced one's at 58 in the same term. Status asked for `force-recover`, which accepted the lagging voter. Increments that had returned 1 to 10 then returned 1. The command had refused this before it exempted fenced replicas.
- **Cause:** `find_newer_replica` in `crates/cli/src/commands/cluster/administration.rs` assumes that a fenced replica has another history than one that is not fenced. A superseded replica that has not met the survivor is not fenced.
- **Fix:** The exemption is undone. If the newer replica is fenced, the refusal says so.
- **Cost:** To force another history than a reachable, fenced replica with a newer log has, the operator must first stop that node.
- **Tests:** `known/force_ignores_fenced_peer`.
