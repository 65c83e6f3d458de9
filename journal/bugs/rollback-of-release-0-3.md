# A rollback of release 0.3 is undone by its repetition

**Found by** a model acting as tester, on real processes under default settings.

**Symptom.** A component was upgraded and rolled back under 0.3. After the restart with 0.4, `rollback` exited with 0 and returned it to the module that had been undone.
A repeated `upgrade` likewise started one more incarnation. [The manual](../../docs/cli.md#repeating-a-command) says that neither changes anything.

**Cause.** `perform_switch` recognizes a repetition by the key in the current incarnation's history record. The commands of 0.3 leave no key of that form.

**Fix.** `rollback` requires `--to` if the current incarnation returned to the module before last, unless an `upgrade` command started it. That also covers `rollout rollback`
and a program's own rollback, which a `rollback` used to undo. A repeated `upgrade` of 0.3 starts one more incarnation, as it did under 0.3.

**Tests.** `known/rollback_of_release_0_3_is_undone`.
