# A command states its end state

## Problem

`deploy`, `upgrade`, `rollback` and `restore` had to tell a repetition from a deliberate second run. They inferred it from whether the first run had
reported success: a fingerprint that was cleared after printing, a reservation marked as reported, and a file on the operator's machine.

No such scheme can work. A run's exit code depends on its last response, and the cluster cannot know whether that arrived. Five fixes each moved the
ambiguous moment ([deploy](../bugs/deploy-repeats-successful-run.md), [rollback](../bugs/closed-pipe-repeats-rollback.md)), and left one in which a
`rollback` exited with 0 and did nothing, or a retry loop never succeeded.

## Decision

The two runs are made different by their arguments, so nothing depends on the first run's fate.

| Command | End state |
|---|---|
| `deploy [--replaces ID]` | The name's component is the one that an equal command created in place of `ID`. |
| `upgrade`, `rollback --to` | An equal command started the current incarnation. |
| `rollback` | A `rollback` started the current incarnation. |

This deleted the marker files, the reported state of a reservation, `Admin.clear_upgrade_key`, and every request after a command's output.

## Options that lost

| Option | Why |
|---|---|
| `upgrade` changes nothing whenever the component runs the module | It was the plan. About 30 of our own tests upgrade a component to its running module, mostly with new arguments, to run its hook or reject its promises. All would have exited with 0 and tested nothing, and so would users' scripts. Comparing the arguments too leaves only the second of two equal commands, for which `--restart` exists. |
| Recognize a rollback from the history's modules alone | After v1, v2, a rollback to v1 and a deliberate upgrade to v2, the last entry looks like a rollback. So the key has a prefix. |
| An equal `deploy` fails once its component has ended | A retry loop would never end for a contract that exits at once. It succeeds, and reports `is_live`. |
| Require `--expected-incarnation` everywhere | It is exact, but an operator in an incident should not have to look a number up before `rollback`. |

## Limits

The history cannot tell `rollout rollback`, a program's own rollback or one of 0.3 from an upgrade. After those, `rollback` [requires `--to`](../bugs/rollback-of-release-0-3.md).
