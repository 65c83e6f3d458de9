# A map with the key `None` makes an equal repeat a conflict

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed HTTP payment had the argument `{"$map": [[null, 700]]}` and no references, and ran. Its repeat had the two arguments in the other order, and got 409 `conflict` with `outcome_unknown` false.

**Cause.** `Item`'s `visit_map` reads every map `{null: N}` as a reference, and fails if the value has no slot `N`. `sort_arguments` then returns `None`, so the fingerprint hashes the unsorted bytes.
For the same reason an `AnyValue` parameter refuses that map.

**Test.** `connectors/none_key_makes_repeat_conflict` is expected to fail.
