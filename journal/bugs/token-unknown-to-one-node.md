# One node that lacked a new token ended Python clients

Found by a model acting as tester, on real processes.

**Symptom.** A node had been cut off since before a token was created. A client that tried it raised `UnauthenticatedError` for good, although four nodes accepted the token.

**Cause.** The Python client took one node's refusal as final, and a node answered alike for a revoked token and one that it had not yet learned.

**Fix.** The client tries every node, and a connected one fails only once those that answer have refused it for 2 s. A node that is [cut off](cut-off-node-holds-http.md) answers an unknown token with `unavailable`.

**Second find.** Another tester, also a model, stopped every node but the one that lacked the token. That node needed 20 s to decide that it was cut off, so the Rust and Python clients still failed after 2 s.
A refusal now makes the node check within 1 s, and one check that finds it in a minority is enough. The Rust client forgets a node's refusals once that node answers `unavailable`.

**Cost.** A node in a minority answers a wrong or revoked token with `unavailable` too. A connected Python client reports a revocation 2 s later.

**Tests.** `connectors/valid_token_refused_by_stale_node`, `clients/token_unknown_to_lagging_node`.
