# A rollout passed a version whose calls were all rejected

**Found by** a model acting as tester, on real processes.

**Symptom.** A version dropped its resolver, lacked a method in use, or made a tail call with a wrong argument. Every call failed, and the table showed 0%.

**Cause.** Only an abort or an explicit rejection in the delivery counted, and a call of a missing method has no entry to count.

**Fix.** A delivery fails if it has taken its call's resolver, and has neither used nor stored it. A call of a method that the previous incarnation has run, and this one lacks, fails under that name.
Counting every unknown name was rejected, because any caller could then fill the table.

**The tail call stays open.** Its callee answers the caller directly, so the canary's shard never sees the outcome. Counting it needs the delegating method in the resolver, and a report back from the rejecting shard.

**Test.** `dropped_resolver_and_removed_method_count_as_failures`. Seen to fail against the crate without the fix.

**Cost.** A delivery that keeps its resolver scans the slots of the records that it writes.
