# A repeat that was pipelined behind large requests ran again

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed repeat followed a blocked request and 800 KB of other requests on one HTTP/1.1 connection. It ran again after its key had expired.

**Cause.** `ArrivalReader` [dates bytes](pipelined-repeat-runs-again.md) from when the socket was last empty. After the receive window was closed, the socket can be empty while old bytes wait in the sender's buffer.

**Fix.** None yet.

**Test.** `connectors/pipelined_repeat_runs_again --large` is expected to fail.
