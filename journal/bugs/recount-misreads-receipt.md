# The recount took an early receipt for a second resolver

**Found by** a model acting as tester, on real processes.

**Symptom.** `recount` reported `resolver_count=2` for backups of a healthy cluster, whose clients sent to an unresolved promise of another shard.

**Cause.** The promise's shard answers such a send early, and the message keeps its receipt. While that answer was in transit, the recount counted both.

**Fix.** A receipt is an item of its own, which shows that a resolver exists but is not counted as a further one. The first fix took every `null` in transit to a session's unnamed promise for a receipt,
and so missed a real second resolver. That rule remains only for promises that format version 3 created.

**Tests.** `known/recount_misreads_receipt`, `duplicate_settlement_is_a_second_resolver` and `early_receipt_of_either_format_is_no_second_resolver`.
