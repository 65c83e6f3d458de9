# A release passed the check for reversibility, and its rollback was refused

**Found by** a model acting as tester, on real processes.

**Symptom.** A release added an alias to an awaited type, or removed an unused `&self` from a timer. It had no warning, and with a pending handler its rollback was refused.

**Cause.** The reverse comparison covered only what had changed in the forward one, where neither is a difference. The rule for a receiver of the root's kind was not applied in reverse at all.
Reading the code showed a third case: a parameter that a rollback would always refuse was reported as needing only `--allow-removed-methods`.

**Fix.** Every schema and method is compared in reverse, with a budget of its own, so that no upgrade that was accepted becomes too complex. A removed receiver is irreversible whatever objects
the component has now, because a rollout asks once for each pair of modules.

**Test.** `change_that_only_a_rollback_refuses_is_irreversible`. Seen to fail with the fix disabled.

**Cost.** One more comparison of each unchanged schema and of the interface, in each upgrade and each sample of `--shadow`.
