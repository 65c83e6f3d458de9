# Waiting imports blocked a session in a healthy shard

**Found by** a model acting as tester, on real processes.

**Symptom.** While the control group was down, 256 imports made a connected Python client lose its session, and 128 blocked the calls of an HTTP session.

**Cause.** An import waits for the control group, and took the capacity that the session's keep-alives need.

**Fix.** Python's imports have a lane of their own. An HTTP import resolves its name before it enters the session's queue. The Rust client has [its own fix](rust-imports-block-session.md).

**Test.** `connectors/pending_imports_block_keep_alive`, also with `--http`.

**Cost.** One more request to the control group for each HTTP import.
