# A resolver that a component sends to itself loses its durability

- **Found by:** a model acting as a tester.
- **How it showed:** An upgrade rejected its promise, despite `into_durable()`.
- **Cause:** Durability belongs to the holder's entry, so a resolver in a message arrived transient.
- **Fix:** Three more values of `ResolverRole` record that the sender had made the resolver durable. The delivery restores that if the message's sender is its receiver. This covers arguments, `forward`, and a target promise that turns out to be the sender's object. No stored row changes.
- **Other components:** The manual of 0.2 says that "later versions inherit the resolver", which are those of its holder, and 0.2 delivered every resolver transient. It did not mention sending. Passing durability on would break receivers that follow it: one that keeps its work in a transient collection relies on the upgrade to reject its callers, and has no way to make a resolver transient.
- **Tests:** `known/self_sent_resolver_loses_durability` and `durable_resolver_stays_durable_only_in_a_message_to_its_own_component`. The simulator's model has the same rule.
- **Cost:** None.
