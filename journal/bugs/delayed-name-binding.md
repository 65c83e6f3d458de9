# A delayed binding terminates the next deployment

- **Found by:** a model acting as a tester.
- **How it showed:** A copy of the `BindName` of a finished `deploy` arrived while the name was deployed again. The name returned to the terminated component, and `deploy` terminated the new one and failed.
- **Cause:** `bind_deployed_name` unbinds and binds in two requests, and `BindName` accepts any component for a free name.
- **Fix:** After each conflict, `bind_deployed_name` unbinds a terminated holder and binds again. Only a live holder fails it. A sequence number would not stop the first copy of a command that timed out.
- **Test:** `replication/delayed_binding_terminates_successor`, which recognizes the request by its size, so a missed trigger is only reported. A Rust test that raced copies against `deploy` passed without the fix, and was removed.
- **Cost:** One more request when a terminated component's name is deployed again.
