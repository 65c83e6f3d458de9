# A redelivered spawn escaped its tree

- **Found by:** a model acting as a tester.
- **How it showed:** A component's one-way spawn became a dead letter. After its redelivery, `terminate --tree` reported success and the child kept running.
- **Cause:** Redelivery replaced the sender with the requester, and a spawn's ancestry is derived from its sender. An operator's redelivery made the child a root.
- **Fix:** A component's spawn keeps its sender. Only that component's shard knows its ancestors, and a letter in another shard has lost them, so it is refused and kept. So is a terminated component's.
- **Not built:** Sending the letter back through its sender's shard. Flows and charges assume that a message leaves the shard of its sender.
- **Test:** `redelivered_spawn_stays_in_its_tree_or_is_refused`.
- **Cost:** A refused spawn has to be repeated by a component.
