# A repeated `upgrade` or `rollback` took effect twice

**Found by** a model acting as tester, who paused a shard's followers for a command's timeout and then repeated the command.

**Symptom.** The repeated `rollback` exited with 0 and reinstalled the defective version. The repeated `upgrade` ran `#[on_upgrade]` twice.

**Cause.** Nothing told a repetition from a deliberate second command. `--expected-incarnation` did, but only if the operator passed it.

**Fix.** The request carries a fingerprint of the command, which commits with the upgrade in the component's history. The command clears
it after printing its result. A command that finds its fingerprint on the current incarnation reports that upgrade. Every request also
names the incarnation that it replaces, so a delayed request of the first run cannot follow that of the second.

| Rejected without being built | Why |
|---|---|
| Do nothing if the component runs the module | An upgrade to the same module, with or without new arguments, is legitimate. |
| A named session with an idempotency key | It belongs to one token, and expires. |
| A record in the control group | A rollback by ID would stop working while that group is down. |

A command that is killed after it has printed its result counts as complete, or, if the fingerprint remains, as interrupted. The second
case is reported as a repetition, and changes nothing.

**Tests.** `crates/cli/tests/clients/interruptions.rs`, and the reproduction `known/repeated_rollback`.

**Cost.** One more query and one more commit for each command. The history rows are converted to format version 3.
