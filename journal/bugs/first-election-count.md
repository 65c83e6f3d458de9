# A new group could begin without one of its voters, and then stop after one lost disk

Found by a model, with seed 1297 of the randomized replication test. It was not shown on real processes.

**Symptom.** A group's target changed before its first election. The election began while one initial voter did not exist yet, so that node's bootstrap was refused. One wiped disk then left one voter of three.

**Cause.** The first election counted the peers that had answered, and nodes of the new target, which answer that they have no replica, counted too. The first guess, that the 10 s limit of this wait had passed, was wrong.

**Fix.** It checks each initial voter. There is no cost.

**Test.** `first_election_does_not_count_target_nodes_as_initial_voters` in `crates/replication/tests/cluster/recovery.rs`.
