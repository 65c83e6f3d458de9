# A repeat during a new deployment reads as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed HTTP payment ran, and its component was terminated. Repeats got its result before `deploy`, and `key_of_predecessor` afterwards. Some in between got 404 `not_found`, with `outcome_unknown` false.

**Cause.** `Operator::bind_deployed_name` moves a name in two commits, `UnbindName` and `BindName`. In between, `resolve_name` fails in the gateway's `invoke_method`, which returns that error without asking the name's predecessors for the key.
By reading, the name stays unbound if `deploy` is interrupted there, and `vatwork call --idempotency-key` gives the same answer.

**Test.** `connectors/repeat_during_deploy_reads_as_no_effect` is expected to fail.
