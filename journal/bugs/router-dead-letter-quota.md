# A client's failed one-way messages fill a router's quota

**Found by** a model acting as tester, on real processes without faults, with `storage_quota_mib = 8`.

**Symptom.** A client sent 24 one-way orders of 500 KB to a router, whose tail calls a ledger refused. Another caller's valid order then trapped with `exceeds storage_quota_bytes`.
Before [such failures left dead letters](one-way-tail-call.md), it succeeded.

**Cause.** The router is the sender of its tail call, so it is charged for that dead letter and its arguments. `settle_one_way_result` charges it for a deferred result's letter too.
The client's quota counts neither.

**Fix.** Such a letter is charged to [the origin of the first message](../design/payers.md).

**Test.** `known/refused_tail_calls_fill_router_quota`, also with `--promise`.
