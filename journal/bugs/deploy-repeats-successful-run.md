# A deployment repeated a successful one

**Found by** a model acting as tester, on real processes.

**Symptom.** The last request of `deploy` is lost, so it warns and exits with 0, and the component later terminates. The next equal `deploy` exits with 0 and creates nothing.

**Cause.** `deploy` reports success although its reservation is unfinished, so the next run counts as a repetition.

Failing instead [deployed twice](deploy-timeout-while-finishing.md). Whichever request is the last, one stored state follows both a failed and a successful run.

**Fix.** That state is now explicit. After printing, `deploy` marks its reservation as reported, and fails unless that is confirmed. Only then does it finish it.
An equal run that finds a reported reservation repeats it while the component is live. After a termination it is refused, and told that another label creates a new component.

**Tests.** `reported_deployment_is_repeated_only_while_its_component_is_live`, and `replication/deploy_repeats_successful_run`, also with `--last-request`.

**Cost.** One more commit of the control group, and one more field in format version 3. A run that times out just after printing can fail. If its component terminates before the repetition, a retry loop needs an operator.
A later tester, also a model, showed that with `replication/deploy_repetition_never_succeeds`.

**Second fix.** The argument below covers only the cluster's state, and the command knows how it exited. It keeps a local file, named after its reservation's key, until the mark is confirmed.
A run that finds the file of the stored mark retracts the mark, and is then an ordinary repetition. Losing the file only brings the refusal back.

**Why the refusal stays on other machines.** A run exits with 0 if it gets every response, and with 1 if it gets none, so one response decides its exit code. Lose every later request, and
the cluster has the same state whether that response arrived or not. The next equal run must create a component in the first case, and must not in the second.
A retraction, or a deadline in the request, only moves that response. Either guess is a wrong answer, which is worse than the refusal.
`replication/deploy_repetition_never_succeeds --other-machine` is therefore expected to fail.
