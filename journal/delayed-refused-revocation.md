# A refused revocation takes effect later

- **Found by:** a model acting as a tester.
- **How it showed:** `token revoke` of the last operator token was resent, refused, and exited with 1. After `token create --operator`, the first copy arrived and revoked the token.
- **Cause:** The control group does not record the refusal, and `RevokeToken` has no sequence number.
- **Fix:** None yet.
- **Test:** `replication/delayed_refused_token_request`.
