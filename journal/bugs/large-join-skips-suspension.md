# A large join trapped without suspending its component

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An escrow with `on_trap = suspend` joined 700 results of 50 KB. The handler became a dead letter, the queue went on, and the
escrow's timer refunded a trade whose results had arrived in time. With 600 results the guest itself trapped, and the escrow was suspended.

**Cause.** The kernel refuses a join that cannot fit in the guest's memory before it starts the guest. That refusal went straight to
`reject_event`, past the trap policy and the trap counters.

**Fix.** It goes through `finish_event`, as every other trap of an event does.

**Test.** The reproduction `known/large_join_skips_suspension`.
