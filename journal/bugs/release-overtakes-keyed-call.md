# A release overtook a keyed call

**Found by** a model acting as tester, on real processes.

**Symptom.** A manual Rust session submitted a keyed call and then released its target. The call was refused as `Invalid`. It runs if the name has never moved, and did before `05a6cb66`.

**Cause.** The gateway holds the call in `Preparation::CheckKey`, and forwards the release at once. `Session::submit_release` does not wait for earlier acknowledgements, as Python's release does. See [the check](repeat-after-deploy.md).

**Fix.** The Rust client's queue holds a release or a discard in the session's lane until every earlier command with a key check is acknowledged.

**Cost.** The session's later commands wait behind that release, also while a former shard is unavailable.

**Test.** `connectors/release_overtakes_keyed_call`.
