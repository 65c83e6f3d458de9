# `token revoke` reported a revocation that never committed

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The command revoked its own token, lost the majority after reading the map, and reached a node that had been cut off since before the token was created. It exited with 0, and the token stayed valid.
- **Cause:** [An earlier fix](own-token-revocation.md) takes `Unauthenticated` as confirmation, but a node also returns that for an unknown token.
- **Fix:** A node whose map has the revocation says so when it ends the token's streams. The Rust client keeps that error across reconnections, and the command accepts only that or `TokenRevoked`.
- **Test:** `replication/own_revocation_reports_false_success`. It showed the bug 4 of 4 times, but passes without this fix since [a node in a minority answers `Unavailable`](token-unknown-to-one-node.md), so no test needs this fix alone.
- **Cost:** If every stream breaks before it reports the revocation, the command fails although the token is revoked.
