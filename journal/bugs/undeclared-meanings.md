# Changes of meaning that no module declares

**Found by** models acting as testers, on real processes. **Open.** No fix was built; the options were only reasoned about.

| Change | Test | Why the check misses it | What a fix needs |
|---|---|---|---|
| Two tuple elements of one type are swapped | `admitted/upgrade_changes_meaning --swap` | The two modules declare the same types, and differ only in their code. | None is possible by types: see below. |
| `(Price, Quantity)` becomes `(Quantity, Price)`, both aliases of `u64` | `admitted/upgrade_changes_meaning --swap --aliases` | A layout comes from a trait, which sees no alias. | `#[data]` would declare each element's type as it is spelled, and the check would refuse a permutation of those names. That needs a new field in the layouts, and helps only if both modules have it. |
| A field is renamed in a type inside the default `Error` | `admitted/upgrade_changes_meaning --error` | `?` converts any data type in a method's body, which the macros do not see. | A declaration of those types. A strict `get_error` would return `None` for an error that has gained an optional field, which is a permitted change, and the upgrade would still report nothing. |
| An event's type changes | `known/upgrade_changes_event_type` | A `Stream<T>` is an ordinary value, and a generic function cannot add to a static list in Wasm. | A list of streams in `component!`, and a refusal of appends to others, which changes every producer's source. |
| A 0.3 module's dependency wraps | `admitted/old_sdk_dependency_wraps` | The file [cannot be told](../design/build-checks.md#what-remains) from a checked one. | A refusal of every 0.3 module that the registry lacks, unless confirmed. That also stops the correct ones, as in a rollback from `releases/`. |

**The swap.** Version 2 reads `order.1` where version 1 read `order.0`. That is equally the fix of a version 1 that returned the wrong element, which must be accepted. The kernel has the same two files and the same records
in both cases, so no check can accept one and refuse the other. Refusing stored tuples with equal element types would refuse correct programs, and the same swap is possible between two named fields.
`rollout start --shadow` does report it, as another result.

**Review of that argument.** A model acting as tester found it sound only for identical declarations. It swapped two type aliases: the upgrade reported no change, and a price of 250 read as 4.
There the sources declare the change and the layouts lose it, so a fix is possible. A reordered handler context was harmless, because its fields are named.
