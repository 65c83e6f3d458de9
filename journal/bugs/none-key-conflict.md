# A map with the key `None` makes an equal repeat a conflict

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed HTTP payment had the argument `{"$map": [[null, 700]]}` and no references, and ran. Its repeat had the two arguments in the other order, and got 409 `conflict` with `outcome_unknown` false.

**Cause.** `Item`'s `visit_map` reads every map `{null: N}` as a reference, and fails if the value has no slot `N`. `sort_arguments` then returns `None`, so the fingerprint hashes the unsorted bytes.
For the same reason an `AnyValue` parameter refuses that map.

**Fix.** `sort_arguments` decodes a `StandaloneItem`, which keeps such a map as a map. A fingerprint of the unsorted bytes that is already stored still matches.
`Item` itself must go on refusing it: an `AnyValue` moves into other bodies, where the map would designate that body's slot `N`.

**Test.** `connectors/none_key_makes_repeat_conflict` and `order_has_no_effect_beside_a_map_from_null_to_an_integer`.

**Cost.** None.
