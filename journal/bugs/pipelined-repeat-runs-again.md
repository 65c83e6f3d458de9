# A pipelined HTTP repeat ran again after its key had expired

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed payment was repeated on an HTTP/1.1 connection, behind a request that a partition blocked until the key had expired. It ran again.

**Cause.** A [request's age](repeat-after-key-expiry.md) started with its handler, which runs only after the previous response.

**Fix.** The node dates each read from a socket. Bytes that end a pending read are new, and any others date from when the socket was last empty. An HTTP/1.1 request has the date of the read that completed its head.

**Rejected, not built.** Dating a request from the previous one's arrival if it follows the response at once. A fast client without pipelining would look the same.

**Test.** `connectors/pipelined_repeat_runs_again`.

**Cost.** A pipelined request can count as older than it is. If a client keeps the socket from emptying for an hour, its new keys in sessions are refused until it does empty.
