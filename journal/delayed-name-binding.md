# A delayed binding terminates the next deployment

- **Found by:** a model acting as a tester.
- **How it showed:** A copy of the `BindName` of a finished `deploy` arrived while the name was deployed again. The name returned to the terminated component, and `deploy` terminated the new one and failed.
- **Cause:** `bind_deployed_name` unbinds and binds in two requests, and `BindName` accepts any component for a free name.
- **Fix:** None yet.
- **Test:** `replication/delayed_binding_terminates_successor`.
