# A Rust import returned a dead reference

**Found by** a model acting as tester, on real processes.

**Symptom.** An import was answered, but its future was not yet polled. A result returned the same object, and the program dropped that reference. The first call to the import was refused as `Invalid`.

**Cause.** A regression: the fix for [waiting imports](rust-imports-block-session.md) removed the lock between imports and releases, on the wrong argument that either order is safe. The kernel protects only an import of a name that is already held.

**Fix.** Each import request records the automatic and deferred releases that overlap it. If its name is among them, it is repeated while the name is counted. The repeat adds the name again, or makes the kernel ignore the release.
Restoring the lock was rejected, because a waiting import would again block releases.

**Test.** `connectors/drop_releases_unread_import`.

**Cost.** One more round trip for such an import. An unfinished import keeps the names that are released meanwhile in memory.
