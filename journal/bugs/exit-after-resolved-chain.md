# A delivery cannot send to a resolved chain and exit

- **Found by:** a model acting as a tester.
- **How it showed:** It trapped with "unresolved promise", although both promises were fulfilled.
- **Cause:** `check_final_messages` follows only one promise.
- **Fix:** The check follows as many promises as a message does.
- **Test:** `known/exit_traps_on_resolved_chain`.
