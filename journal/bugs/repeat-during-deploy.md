# A repeat during a new deployment reads as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed HTTP payment ran, and its component was terminated. Repeats got its result before `deploy`, and `key_of_predecessor` afterwards. Some in between got 404 `not_found`, with `outcome_unknown` false.

**Cause.** `Operator::bind_deployed_name` moves a name in two commits, `UnbindName` and `BindName`. In between, `resolve_name` fails in the gateway's `invoke_method`, which returns that error without asking the name's predecessors for the key.
By reading, the name stays unbound if `deploy` is interrupted there, and `vatwork call --idempotency-key` gives the same answer.

**Fix.** Earlier fixes each marked one error as unknown, so every new error was definite. The default is now the opposite: the server sets `outcome_unknown` on every error of a keyed request or a fetch,
in `unchecked_keys.rs`. The exceptions are a malformed request, a refusal by the shard that has looked up the key, and a 429, which asks for a repetition.
That also covers a 401, and the 503 of a node that is cut off. The name is still unbound between the two commits.

**Test.** `connectors/repeat_during_deploy_reads_as_no_effect` and `keyed_failure_has_an_unknown_outcome_unless_it_is_malformed_or_its_key_was_looked_up`.

**Cost.** A keyed request with a misspelled name or a wrong token has an unknown outcome too.
