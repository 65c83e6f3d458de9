# `deploy` was refused at a client's quota

**Found by** a model acting as tester.

**Symptom.** An operator whose keyed results had reached `client_quota_mib` could upgrade but not deploy, although administration always works.

**Cause.** Only messages to an `Admin` were exempt.

**Fix.** Those to the `Spawner` are too.

**Test.** The reproduction `connectors/deploy_at_client_quota`.

**Cost.** None.
