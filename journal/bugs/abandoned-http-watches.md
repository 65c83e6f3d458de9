# Disconnected HTTP watches stayed pending

**Found by** a model acting as tester, on real processes.

**Symptom.** A client polled `monitor` with a timeout. Its session never expired, and the polls filled its quota.

**Cause.** Each poll is a stored command that nobody else can fetch, and its node kept waiting for it.

**Fix.** When the caller of a watch or a monitor without an `Idempotency-Key` disconnects, its node discards the command. Calls and keyed watches go on, as the manual says.

**Tests.** `connectors/abandoned_poll_keeps_session`, `connectors/abandoned_polls_block_calls`.

**Cost.** One request option in format version 3, and one commit for each such disconnection. The watches of a node that crashes stay until the session ends.
