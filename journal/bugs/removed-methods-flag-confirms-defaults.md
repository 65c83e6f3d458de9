# A flag for removed methods also changed a stored limit

**Found by** a model acting as tester, on real processes.

**Symptom.** A suspended component of the 0.3 SDK lost a method, so its upgrade needed `--allow-removed-methods`. Its stored limit went from 10 to 5,000, and the report did not say so.

**Cause.** The same flag confirmed every default that the check cannot compare, in records, parameters and awaited values.

**Fix.** Only `confirm_defaults` does that, as `--confirm-defaults` of `upgrade` and `rollback`. It permits nothing else.

| Option not taken | Why |
|---|---|
| The flag confirms only if no method is removed, as for [hidden types](hidden-types.md) | A pipeline that always passes it would still confirm. |
| A field in the rollout's plan | Clients of 0.4 refuse a plan with an unknown field. One confirmation would also cover components whose records the operator has not seen refused. |

**Test.** `undeclared_default_function_needs_a_migration_or_a_confirmation` now expects a refusal with the old flag, also for a suspended component. Seen to fail with the fix disabled.
The scripts in `state/` that confirmed a default pass the new flag.

**Cost.** A component whose 0.3 module has such a default in a parameter cannot be upgraded by a rollout. It needs one `upgrade` to a module of a later SDK.
