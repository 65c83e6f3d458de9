# Reopening a Python session discarded pending results

**Found by** a model acting as tester, on real processes.

**Symptom.** A Python `Client` opens a keyed session again while a call of its earlier `with` block is in progress. The call runs, but raises `NotFoundError`, with an unknown outcome.

**Cause.** `_open_session` runs `_discard_own_results`, whose range includes unanswered sequences.

**Open.** The reproduction `connectors/python_reopen_discards_pending_result` is an expected failure.
