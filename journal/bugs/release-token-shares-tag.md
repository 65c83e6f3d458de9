# A release token chooses the code of other labels

**Found by** a model acting as tester, on real processes. **Open.**

**Symptom.** A token with `--label app=reports --tag account` released a module to no component, which moved the tag. A later spawn with `app=bank` ran that module.

**Cause.** A tag has no labels, and a spawn resolves it whatever its own are.

| Option | Problem |
|---|---|
| Refuse the move while components outside the labels run the tag's module | Misses an application that has no component yet, and refuses two tags that have the same module. |
| Derive a tag's labels from the valid tokens that grant it | The token expires, and its module stays. |
| Store the mover's labels with the tag, and refuse spawns that lack them | A stolen token then stops the other application's spawns, and a hub that spawns without labels fails after its first release. |
| Store them with the tag's previous module, which such spawns get | Right, and consistent with the existing components that the rollout leaves alone. It needs a map element, `deploy` must stop resolving tags itself, and a release must select by the tag that chose a component's module. |

None was built.

**Test.** `operations/release_token_chooses_other_labels_code`, an expected failure.
