# A refused revocation takes effect later

- **Found by:** a model acting as a tester.
- **How it showed:** `token revoke` of the last operator token was resent, refused, and exited with 1. After `token create --operator`, the first copy arrived and revoked the token.
- **Cause:** The control group does not record the refusal, and `RevokeToken` has no sequence number.
- **Fix:** Each token is a `Setting`, so its requests carry a sequence number, which a refusal consumes. That includes `PutToken`, whose delayed copy could create a token that nobody holds.
- **Tests:** `delayed_copy_of_a_refused_token_request_is_refused` and `replication/delayed_refused_token_request`.
- **Cost:** One more commit for each creation and revocation, and one row for each token. Both need nodes of this release.
