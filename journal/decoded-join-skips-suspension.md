# A join that exceeds a limit during decoding skips the suspension

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An escrow with `on_trap = suspend` joined 300 valid results of 10 KB. The join became a dead letter, and the escrow's timer refunded the trade.
Before the fix for [costly results](costly-result-suspends.md) the escrow was suspended, as it still is by a [larger join](large-join-skips-suspension.md).

**Cause.** `decode_outcome` attributes a trap to the value, also in a join. The engine reports `InvalidArguments`, and `finish_event` applies the trap policy only to `Trapped`.

**Open.** No fix was attempted. For a join, the kernel could treat that completion as a trap.

**Test.** `known/decoded_join_skips_suspension`, an expected failure.
