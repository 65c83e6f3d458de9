# Incomplete joins delay a failover

**Found by** a model acting as tester, on real processes.

**Symptom.** 400,000 joins got their first result, and the leader was killed 6 s later. A call to another component of the shard took seconds, against 0.1 s before proofs [waited for joins](proof-before-join.md).

**Cause.** `load_incomplete_joins` read each such watcher and all of its promises before the new leader served. It used `get_watcher_mut`, which also marked each watcher as changed.

**Fix.** A row names only the component and the decider, so these joins share one. The new leader reads no join, and holds that decider's proof for the whole 10 s.

**Test.** `known/incomplete_joins_delay_failover`. It judges a duration, so it runs only when selected.
