# A tail call of release 0.3 reads as having had no effect

**Found by** a model acting as tester, on real processes under default settings.

**Symptom.** Under 0.3, `pay` debited 100 and made a tail call to a suspended payee. After the restart with 0.4 the payee trapped. The caller got `trapped` with
`outcome_unknown: false`, and the debit stayed.

**Cause.** The delivery that passes a resolver on sets its `has_prior_effects`. Release 0.3 stored no such bit, so its resolvers read as unflagged.

**Fix.** The four roles of a call that 0.3 wrote now mean "untracked", and four new ones mean "had no effects". So no row is converted. An untracked call's rejection keeps its reason,
and gains the cause that makes its outcome unknown.

A first fix treated such a call like one with known effects, whose reason becomes `Failed`. The audit's upgrades from 0.2 and 0.3 failed: direct calls that were pending at the switch
no longer read as `Trapped` or `Abandoned`, on which callers act.

The first idea was a conversion that flags each forwarded resolver in the queues, the channels and the followers. It would rewrite the large tables, and miss a tail call to the
component itself, whose role stays `Call`.

**Cost.** Any rejection of a call that was pending during the upgrade has an unknown outcome, even if it had no effect.

**Tests.** `known/tail_call_of_release_0_3_reads_as_no_effect`.
