# Reopening a Python session fences a pending keyed call

**Found by** a model acting as tester, on real processes.

**Symptom.** The call is fulfilled, but raises `SessionFencedError` if its `with` block also made a call without a key.

**Cause.** `_leave_keyed_session` clears the process ID only in the fetches of numbered commands.

**Fix.** The fetch of a saved keyed call has no process ID, as in a process that makes only keyed calls. An unsaved call is still fenced.

**Test.** `connectors/python_reopen_fences_keyed_call`.
