# A vouch for a copied sole voter overwrote the majority

- **Found by:** a model acting as a tester.
- **How it showed:** A first node started from a copy taken before the cluster grew. `vouch` let it lead although a connected node had a newer log.
- **Cause:** On a copy the set of possible members is never complete, and an incomplete set was not queried at all. So the replica never learned of its other voters.
- **Fix:** The known nodes are always queried. Completeness only decides whether their answers suffice.
- **Test:** `replication/vouch_ignores_reachable_replica`.
- **Cost:** None.
