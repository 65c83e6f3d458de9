# A client's failed one-way messages fill a router's quota

**Found by** a model acting as tester, on real processes without faults, with `storage_quota_mib = 8`.

**Symptom.** A client sent 24 one-way orders of 500 KB to a router, whose tail calls a ledger refused. Another caller's valid order then trapped with `exceeds storage_quota_bytes`.
Before [such failures left dead letters](one-way-tail-call.md), it succeeded.

**Cause.** The router is the sender of its tail call, so it is charged for that dead letter and its arguments. `settle_one_way_result` charges it for a deferred result's letter too.
The client's quota counts neither.

**Open.** No fix was attempted. The letter could be charged to the sender of the first message, but that sender can be in another shard or a session that has ended,
and a tail call does not carry it. The fix that introduced these letters was kept, because a silently lost payment is worse than a full quota.

**Test.** `known/refused_tail_calls_fill_router_quota`, an expected failure.
