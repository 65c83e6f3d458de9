# At the session limit, a stored key reads as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed HTTP payment ran, and its client then reached 65,536 sessions. Through another node, the repeat and `results/{key}` got 400 `invalid_request`, with `outcome_unknown` false. The first node returned the result.

**Cause.** `Targets::open_target` opens the node's session for requests without a key, even for a keyed one, whose session exists already. `convert_import_error` passes that refusal on as definite.

**Fix.** The refusal has an unknown outcome, like [every error that precedes the key's lookup](repeat-during-deploy.md). That node still needs a free session to return the result.

**Test.** `connectors/session_limit_refuses_stored_key`.

**Cost.** None.
