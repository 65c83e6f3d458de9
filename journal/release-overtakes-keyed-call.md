# A release overtook a keyed call

**Found by** a model acting as tester, on real processes.

**Symptom.** A manual Rust session submitted a keyed call and then released its target. The call was refused as `Invalid`. It runs if the name has never moved, and did before `05a6cb66`.

**Cause.** The gateway holds the call in `Preparation::CheckKey`, and forwards the release at once. `Session::submit_release` does not wait for earlier acknowledgements, as Python's release does. See [the check](repeat-after-deploy.md).

**Fix.** None yet.

**Test.** `connectors/release_overtakes_keyed_call` is expected to fail.
