# A release passed whose rollback needed `--confirm-defaults`

**Found by** a model acting as tester, on real processes, in the [fix that added the flag](removed-methods-flag-confirms-defaults.md). No release had it.

**Symptom.** Two modules of the 0.3 SDK awaited a type with an unknown default. Without a pending handler the release passed. With one, `rollout rollback` was refused, and it has no way to confirm.

**Cause.** `--allow-removed-methods` had confirmed such a default, so the check for reversibility ignored it in records. A rollout also ignored the warning for parameters.

**Fix.** Records get the warning `a rollback needs --confirm-defaults` too, and a release with that warning needs `--allow-irreversible`. `vatwork rollback --confirm-defaults` can still restore each component.

**Test.** `undeclared_default_function_needs_a_migration_or_a_confirmation` and `rollback_is_prevented_by_a_flag_that_a_rollout_lacks`. They were not run without the fix. The tester's script fails without it.
The tests in `shared_entries.rs` pass both flags again, so they show that no flag accepts a changed default.

**Cost.** A release from such a module needs `--allow-irreversible`.
