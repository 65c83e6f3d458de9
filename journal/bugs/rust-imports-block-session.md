# Waiting imports blocked a Rust session in a healthy shard

**Found by** a model acting as tester, on real processes.

**Symptom.** While the control group was down, 300 abandoned imports delayed calls and then made them fail as `Overloaded`. Reading the code showed that one also blocked releases and `close`.

**Cause.** Imports shared their session's queue, whose capacity after a timeout they filled. A lock excluded releases during an import.

**Fix.** Imports, by name or by ID, have a queue of their own. The lock is gone. An import that overlaps a release of its name is [repeated](drop-releases-unread-import.md) instead.

**Test.** `connectors/rust_pending_imports_block_calls`, `connectors/rust_pending_import_blocks_release`.

**Cost.** An import that is still waiting when its session closes gets `UnknownSession`.
