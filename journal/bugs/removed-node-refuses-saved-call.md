# A saved call was refused because its node had been removed

**Found by** the simulator, which a model ran: seed 9,367 on `834f90b`.

**How it showed.** A client of a drained node resent an accepted call. A peer with an older map relayed it, and the leader, which knew of the
node's removal, answered `PermissionDenied`. That error is final, so the client never got the outcome, and over raw gRPC it says that the call had no effect.

**Cause.** A removed node's own packets are dropped, but its relayed requests were refused, and the relay carried the refusal back.

**Fix.** They are dropped too. The node gets its notice of removal and stops, and its clients resend through another node.

**Test.** `requests_that_a_peer_relays_for_a_removed_node_are_not_refused`. Its first form gave the node a link only to a peer without
replicas. That peer knew no leader, so it relayed nothing.
