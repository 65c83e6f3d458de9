# After a restore, a token joined another client

- **Found by:** a model acting as a tester.
- **How it showed:** An archive had two clients with one label, and the token of the one with more roots was revoked. A new token with those roots needed no flag and became the other client, so a keyed payment ran twice.
- **Cause:** [An earlier fix](keys-lost-with-a-new-token.md) widened the set of earlier tokens to those with a common root. That was meant to refuse more, but the automatic choice after a restore used the same set.
- **Fix:** That choice considers only tokens with the same label and grant, as the manual says.
- **Test:** `connectors/restored_token_joins_other_client`.
- **Cost:** A token that adds a root needs `--replaces` after a restore too.
