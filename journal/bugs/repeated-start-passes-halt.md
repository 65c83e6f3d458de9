# Repeating `rollout start` passed a halt

**Found by** a model acting as tester, on real processes.

**Symptom.** A pipeline retried the command after a halt on traps. Each retry upgraded further canaries. The last one found nothing to upgrade, moved the tag and exited with 0, with every component trapping.

**Cause.** A verdict belonged to one rollout's ID. A new rollout neither selects nor observes the components that run its module already.

**Fix.** `Start` is refused while one of the last 1,024 rollouts has the same module, can select the same components or move the same tag, and has halted on its canaries. `resume --force` or a rollback
without failures ends that. An abort does not, because it leaves the canaries in place; nor does a rollback that is still running. Accepting a halt clears its reason, so a later abort does not revive it.

A halt for failed upgrades is exempt. Those components are unchanged, so a repetition selects them and fails again unless its options differ, which is the documented way to add `--allow-removed-methods`.

| Option not taken | Why |
|---|---|
| Return the halted rollout, as for an active one | A corrected plan would be ignored silently. |
| Compare whole selectors | `--label` after `--tag` selects the same components. |
| Refuse only if `upgraded_count > 0` | A canary can trap before its upgrade is recorded. |

An abort or an interruption before any halt refuses nothing: the next start [adopts the canaries](restarted-release-ignores-canaries.md).

**Test.** `release_is_refused_until_the_halt_of_its_canaries_is_rolled_back` fails without the fix. `release_can_be_repeated_after_failed_upgrades_or_an_accepted_halt` covers the exemptions.

**Cost.** A start reads up to 1,024 rows. After an abort and a rollback that cannot succeed, the same module reaches the other components only by `vatwork upgrade`.
