# One node that lacked a new token ended Python clients

Found by a model acting as tester, on real processes.

**Symptom.** A node had been cut off since before a token was created. A client that tried it raised `UnauthenticatedError` for good, although four nodes accepted the token.

**Cause.** The Python client took one node's refusal as final, and a node answered alike for a revoked token and one that it had not yet learned.

**Fix.** The client tries every node, and a connected one fails only once those that answer have refused it for 2 s. A node that is [cut off](cut-off-node-holds-http.md) answers an unknown token with `unavailable`.

**Cost.** A connected Python client reports a revocation 2 s later.

**Test.** `clients/token_unknown_to_lagging_node`.
