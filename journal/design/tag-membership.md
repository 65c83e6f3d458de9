# Which components belong to a tag

## Problem

A release by tag selects the tag's module. Whatever leaves a component on another module, such as a halt, a failure or a rollback, hides it from every later release.
A component does not record the tag that chose its module, so membership has to be inferred.

| Option | Verdict |
|---|---|
| Infer from the latest rollout's counts (0.4) | Each new sequence of commands needed another case. It remains only as an early refusal of the two commonest. |
| Select every module that the tag has had | Two tags can share a module, as `beta` and `stable` do a week apart. |
| **A live component belongs to the tag if it was a target of the tag's rollouts, and still runs that target's old or new module** | Chosen. It needs no new row, so it works for what 0.4 has left. |
| The component records its tag | The complete answer, and not built. See below. |

Such a component fails the release instead of joining it. The stored plan cannot tell `--tag` alone from an explicit `--from` of the same module, and it would skip a version
that its canaries never ran. As a failed target it is listed, and `--max-failures` applies. A release of the tag's own module selects nothing else, so that one upgrades it.

## What stays open

A component that has never been a target is invisible to this rule. So a spawn whose `#[init]` is running when the tag moves is missed, and a rollback recognizes the tag's spawns by
their module and by two nodes' wall clocks. The design that would end these:

1. A kernel table maps a component to its tag and to the map version that resolved it. A spawn through a tag's handle writes it, a rollout's upgrade keeps it, and it moves with the component.
2. `deploy` sends the handle instead of resolving it.
3. `ComponentFilter` gets the tag. A release selects that tag on any module but its own. A rollback selects that tag on the module of its source.
4. `Query::ModuleTag` confirms a module only once no running `start` has resolved an earlier one.
5. Components of 0.4 have no row. They are selected as now, and their first upgrade by a tag's rollout writes it.
