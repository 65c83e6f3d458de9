# A Python client hung after `fork`

- **Found by:** a model that read the manual; another reproduced it.
- **How it showed:** A call in the child waited for its whole timeout, and then reported an unknown outcome.
- **Cause:** The driver's thread does not exist in the child.
- **Fix:** Each submission compares the process ID first, and raises `ClientClosedError` with no effect. Reconnecting in the child would have let two processes number one session's commands.
- **Test:** `test_client_of_another_process_is_refused` and `known/python_client_after_fork`.
- **Cost:** Two `getpid` calls for each call.
