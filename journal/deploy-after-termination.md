# A `deploy` after `terminate` succeeded without creating a component

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A first run bound the name and failed to print. Its repetition failed and named the component. After `terminate`, an equal `deploy` exited with 0 and printed the terminated component.
- **Cause:** The repetition fails in the first `check_name_is_available`, so the reservation stays unfinished. A later run [takes it over and succeeds](deploy-retry-loop.md).
- **Fix:** None yet.
- **Test:** `replication/deploy_reports_terminated_component`, which is expected to fail.
