# Each abandoned HTTP call left a session

**Found by** a model acting as tester, on real processes.

**Symptom.** Sessionless calls to an uncached component timed out while its shard was down. Each opened a session once the shard returned.

**Cause.** A disconnection ended the wait for the node's shared session, but not the request that opens it. The next caller sent another.

**Fix.** A task owns the open, and later callers wait for it.

**Test.** `connectors/abandoned_calls_leak_sessions`.

**Cost.** None.
