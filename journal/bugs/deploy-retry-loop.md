# A `deploy` that was repeated until it succeeded ran `#[init]` twice

- **Found by:** a model acting as a tester.
- **How it showed:** The first run timed out, and its contract paid and exited. The exit codes were 1, 1 and 0, and there were two payments.
- **Cause:** The [repetition](interrupted-deploy.md) removed the reservation and then failed, so that only one of several concurrent runs would succeed. The third run was therefore a new deployment.
- **Fix:** A repetition takes over the reservation under a new key, and succeeds. A run that has been taken over fails when it finishes, so one run still succeeds.
- **Rejected, not built:** Keeping the reservation and failing again. An equal deployment could then never follow a termination.
- **Tests:** `operator/deploy_retry_loop`, `repeated_deployment_reports_the_first_component_even_if_that_has_terminated` and `only_the_last_of_concurrent_equal_deployments_finishes`.
- **Cost:** A run that is taken over prints its component before it fails.
