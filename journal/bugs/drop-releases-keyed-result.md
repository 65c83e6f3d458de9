# Automatic cleanup released a reference that a keyed result returned

**Found by** a model acting as tester, on real processes.

**Symptom.** A Rust session without a key dropped its `Reference` to an object that an unread keyed result also named. The reference from that result stopped working once the key expired.

**Cause.** A keyed result does not prevent a release. The kernel marked its names against automatic releases only in a session with a key.

**Fix.** It marks them in every session. A lease in the client would not do, because the result can be in transit while the release is sent.

**Test.** `connectors/drop_releases_keyed_result`.

**Cost.** One row for each such name. A reference from `fetch_result` of a key stays until `release`, as that of the command itself already did.
