# The recount took an early receipt for a second resolver

**Found by** a model acting as tester, on real processes.

**Symptom.** `recount` reported `resolver_count=2` for backups of a healthy cluster, whose clients sent to an unresolved promise of another shard.

**Cause.** The promise's shard answers such a send early, and the message keeps its receipt. While that answer was in transit, the recount counted both.

**Fix.** A `null` in transit to a session's unnamed promise shows that a resolver exists, but is not counted as a further one.

**Test.** `known/recount_misreads_receipt`.

**Cost.** The recount would miss a real second resolver of such a promise. The rows of a duplicate `null` equal those of a receipt, so telling them apart needs a marker in the item, which was not tried.
`expected_failure_of_duplicate_null_settlement_as_a_second_resolver` shows the gap, and `duplicate_settlement_is_a_second_resolver` that any other value is counted.
