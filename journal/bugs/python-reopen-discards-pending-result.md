# Reopening a Python session discarded pending results

**Found by** a model acting as tester, on real processes.

**Symptom.** A Python `Client` opens a keyed session again while a call of its earlier `with` block is in progress. The call runs, but raises `NotFoundError`, with an unknown outcome.

**Cause.** To [free their results](fenced-python-discards.md) before the takeover, `_open_session` discarded a range that included unanswered commands.

**Fix.** An open discards nothing. The earlier block discards each result once it has arrived, under the process ID of the session's new owner.
Only removing the discard would have left each such result until the session ended.
Another model then showed that the periodic fetch of such a call was fenced after 5 s. A block's fetches now lose their process ID as it ends.

**Tests.** `connectors/python_reopen_fences_pending_call`, `connectors/python_reopen_discards_pending_result`, `connectors/python_pending_results_leak --answer`.

**Cost.** A command that is never answered takes 256 bytes of quota until the client closes.
