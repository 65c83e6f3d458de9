# A replaced shard denied a keyed call that had run

**Found by** a model acting as tester, on real processes.

**Symptom.** After `replace-shards`, `vatwork call --idempotency-key` and `GET results/{key}` reported `outcome_unknown: false` for a call that had run on a lost component.

**Cause.** Importing that component fails with `NotFound` before the key is read. Only the HTTP repeat converted that error, in `convert_import_error`.

**Fix.** A fetch that finds no component has an unknown outcome. So has a keyed `vatwork call` whose target resolves but cannot be imported.

**Test.** `operator/replaced_shard_denies_keyed_call`, also with `--fetch`.
