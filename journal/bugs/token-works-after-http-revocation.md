# A token worked after its revocation over HTTP

**Found by** a model acting as tester, on real processes.

**Symptom.** With a shard's three nodes cut off, about 210 calls began after the 200 of `DELETE /v1/tokens/ID`, and committed over 22 s. With links of 50 ms, one did.

**Cause.** The route waited only for its own node, because the gateway's local client reaches no other. Only the command waited for every node or its lease.

**Fix.** Both use `Operator::wait_for_revocation`. The gateway connects to the nodes' client addresses with the caller's token, as the dashboard does. If the unconfirmed nodes can renew their leases,
or the check fails, the answer is 503: a program would not read a warning.

**Test.** `operations/token_works_after_http_revocation`, also with `--delay`. Both fail on 0.4.

**Cost.** A connection to each node, and 35 s while one is down.

**Regression.** A model acting as tester got 503 for ever when a token revoked itself, and from a node behind NAT, which cannot reach its own client address. The node now reads its own map.
The caller's own token cannot ask the others, so the answer is 200 once this node has the revocation, with all others as `unconfirmed_nodes`. The command has the same limit.
`releases/http_revocation_of_own_token` and `releases/http_revocation_behind_nat` failed before.
