# An open did not get the retention that it requested

**Found by** a model acting as tester, on real processes.

**Symptom.** A Python process closed a shared session, opened it with a retention of a day, and repeated a payment after 5 s, which ran twice. Over HTTP, an open that was refused for its
shorter timeout made one with a longer timeout fail too.

**Cause.** Only the open of an ended session could raise its timeout. The fenced `close()` had done nothing, and the refused open had continued the session.

**Fix.** Every open raises the timeout to the one that it requests. Making `close()` raise an error would have left the ignored request in every other client.
Another model showed that the first version left the stored and the recently expired keys with their earlier retention. Their alarms now check it again.

**Tests.** `connectors/raised_retention_repeats_call`, `connectors/python_close_is_ignored`, `connectors/refused_open_continues_session`.

**Cost.** A shared session lives as long as its longest opener requests. A refused HTTP open still gives an ended session a new ID, which the next open returns.
