# A resolver that a component sends to itself loses its durability

- **Found by:** a model acting as a tester.
- **How it showed:** An upgrade rejected its promise, despite `into_durable()`.
- **Cause:** Durability belongs to the holder's entry, so a resolver in a message arrives transient.
- **Fix:** Not attempted. A message would have to store which component made each of its resolvers durable.
- **Test:** `known/self_sent_resolver_loses_durability`.
