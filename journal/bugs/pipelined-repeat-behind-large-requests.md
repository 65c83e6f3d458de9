# A repeat that was pipelined behind large requests ran again

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed repeat followed a blocked request and 800 KB of other requests on one HTTP/1.1 connection. It ran again after its key had expired.

**Cause.** `ArrivalReader` [dates bytes](pipelined-repeat-runs-again.md) from when the socket was last empty. After the receive window was closed, the socket can be empty while old bytes wait in the sender's buffer.

**Fix.** After a backlog of at least 16 KiB that is 0.5 s old, later bytes keep its date until the sender's buffer must have drained: reads have been pending for 10 s in total, or have returned 16 MiB.
A client that does not pipeline has no backlog, because a read is pending during each of its requests.

**Rejected, not built.** Keeping the date until the socket stays empty for some seconds. A busy connection would keep it for ever.

**Tests.** `connectors/pipelined_repeat_runs_again --large`, `bytes_that_follow_a_large_backlog_have_its_arrival_time_until_the_sender_has_drained`.

**Cost.** For that time, a request on the connection cannot reuse a key that has expired since the backlog. A network that delays the bytes for longer is [like a proxy](repeat-after-key-expiry.md).
