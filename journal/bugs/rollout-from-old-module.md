# A rollout cannot select an old module by its file

**Found by** a model acting as tester, on real processes under default settings.

**Symptom.** Components of the 0.2 SDK were suspended after `--suspend-old-modules`. `rollout start REBUILT.wasm --from OLD.wasm` exited with 2,
and advised rebuilding `OLD.wasm`. The same command with the old module's hash upgrades them.

**Cause.** `parse_hash_prefix` calls `input::read_module`, which checks that a module can run. A selector needs only the file's hash.

**Fix.** It hashes the file without that check.

**Test.** `known/rollout_from_old_module_is_refused`.
