# A request that followed its token's revocation still ran

**Found by** a model acting as tester, on real processes.

**Symptom.** One gRPC frame revoked an expiring operator token, and then created a token without a lifetime. Alone, that request is refused. A viewer that polled the audit log
during its own revocation got pages with arguments.

**Cause.** Nodes check tokens against their committed maps, and the controller's map runs ahead of those. The controller looked the caller up only for details, and read a missing entry as
"never expires" in one place and "no viewer" in another.

**Fix.** `check_token` refuses every request and restore step whose token the controller's own map lacks, or that has expired by its clock. The error is `TokenRevoked`, whose outcome is unknown,
because the request can be a resend. Only `RecordActions` is exempt: a node can report an action after the revocation. Redaction now needs a grant that allows reading, instead of one that forbids it.

**The same mistake elsewhere.** `restore --keep-tokens` installed tokens without comparing their expiry with the caller's. It now does; no test covers that. Shards need no change: the
map that their leader checks is the state that executes the request.

**Test.** `request_that_follows_the_revocation_or_expiry_of_its_token_is_refused` fails without the fix. `a_client_token_can_only_resolve_names` used a token that did not exist, and now creates it.
The controller's fixture used a revoked one after a growth, and now uses a node's key.

**Cost.** Two lookups in each control request.
