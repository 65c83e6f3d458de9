# Timers and proofs waited for later, unrelated work

Found by a model acting as tester. Late watchers kept a settlement alive without bound, and timers and proofs waited for its end. A charged component's proof also waited for all forwarding in its shard.

Dependents now form stored groups with fixed ends, and a proof waits only for its own component's groups and backlog. Each group costs a row.

Tests: the reproductions `kernel/timer_starvation`, `kernel/proof_starvation` and `known/proof_waits_for_unrelated_promises`.
