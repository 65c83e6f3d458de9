# A tail call of release 0.3 reads as having had no effect

**Found by** a model acting as tester, on real processes under default settings.

**Symptom.** Under 0.3, `pay` debited 100 and made a tail call to a suspended payee. After the restart with 0.4 the payee trapped. The caller got `trapped` with
`outcome_unknown: false`, and the debit stayed.

**Cause.** The delivery that passes a resolver on sets its `has_prior_effects`. Release 0.3 stored no such bit, so its resolvers read as unflagged.

**Open.** No fix was attempted. The conversion would have to flag each forwarded resolver in the queues, the channels and the followers.

**Test.** `known/tail_call_of_release_0_3_reads_as_no_effect`, an expected failure.
