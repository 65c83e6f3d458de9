# `token revoke` failed after revoking its own token

- **Found by:** a model acting as tester, on real processes.
- **How it showed:** The command exited with 1 and "authentication failed", although the token was revoked.
- **Cause:** The node ends a revoked token's streams before it sends the response, and refuses the resend.
- **Fix:** The command first reads the committed map, which shows that its token is valid and whether it is the one to revoke. An [explicit refusal](false-own-revocation.md) of that token afterwards confirms the revocation. Sending the response first would not cover a lost response.
- **Test:** `connectors/own_token_revocation_fails`.
- **Cost:** One more request. Without a valid token the command cannot wait for every node, and says so.
