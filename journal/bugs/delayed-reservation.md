# A delayed request revived a finished deployment

- **Found by:** a model acting as a tester.
- **How it showed:** `deploy` resent its reservation through another node, and the first copy arrived after it had finished. After `terminate`, the next equal `deploy` took itself for a repetition and created nothing.
- **Cause:** Finishing deleted the reservation, so the copy found the absence that it expected.
- **Fix:** Finishing marks the reservation, under a new key. No state of a name occurs twice.
- **Tests:** `delayed_reservation_is_not_stored_after_its_deployment_has_finished`, and `replication/delayed_command_copies deploy`.
- **Cost:** One permanent row in the control group for each name, and one more request when a name is deployed again.
