# A join that exceeds a limit during decoding skips the suspension

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An escrow with `on_trap = suspend` joined 300 valid results of 10 KB. The join became a dead letter, and the escrow's timer refunded the trade.
Before the fix for [costly results](costly-result-suspends.md) the escrow was suspended, as it still is by a [larger join](large-join-skips-suspension.md).

**Cause.** `decode_outcome` attributes a trap to the value, also in a join. The engine reports `InvalidArguments`, and `finish_event` applies the trap policy only to `Trapped`.

**Fix.** The SDK sets the decoding flag only for a handler of one `Outcome`. A join that exceeds a limit traps, so the trap policy applies.

**Cost.** One costly result in a join can suspend its watcher, as in release 0.2.

**Test.** `known/decoded_join_skips_suspension`.
