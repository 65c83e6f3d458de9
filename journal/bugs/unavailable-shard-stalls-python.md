# An unavailable shard stalls a Python client's other sessions

**Found by** a model acting as tester, on real processes with two of five nodes paused.

**Symptom.** A client had a call pending in the shard that lost its quorum. Its calls to a healthy shard repeatedly took 5 to 10 s.
Before the fix for [route resets](route-resets-hold-python.md), none took over 0.04 s.

**Cause.** A reset no longer restarts or doubles the timeout, so the client changes nodes every few seconds for the whole outage.
`_replace_stream` closes the working stream first, and then waits `CONNECT_TIMEOUT_S` for each silent node in its rotation.

**Fix.** After an acknowledgement's timeout, another thread opens the next stream. The driver uses the current stream until then.

**Cost.** One more thread and connection meanwhile. The client still changes nodes throughout the outage, and resends its unanswered requests each time.

**Test.** `known/unavailable_shard_stalls_python_client`.
