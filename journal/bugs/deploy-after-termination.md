# A `deploy` after `terminate` succeeded without creating a component

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A first run bound the name and failed to print. Its repetition failed and named the component. After `terminate`, an equal `deploy` exited with 0 and printed the terminated component.
- **Cause:** The repetition fails in the first `check_name_is_available`, so the reservation stays unfinished. A later run [takes it over and succeeds](deploy-retry-loop.md).
- **Fix:** That check lets a repetition of an unfinished deployment continue, which takes over the reservation, finishes it and succeeds.
- **Rejected, not built:** Finishing the reservation and still failing. A retry loop would deploy again once the component exits.
- **Test:** `replication/deploy_reports_terminated_component`, and `repeated_deployment_finishes_the_reservation_of_a_bound_name`.
- **Cost:** One more request when the name is taken. If an interrupted run is never repeated, the next equal one still counts as its repetition, however late.
