# A caught `KeyboardInterrupt` blocked a Python session

- **Found by:** a model acting as a tester.
- **How it showed:** After 61 to 943 signals at random times, the next call was never answered.
- **Cause:** The application's thread consumed a sequence number and then queued the request. An exception between the two left a gap, for which later calls waited.
- **Fix:** The driver's thread numbers commands as it takes them from the queue. Python runs signal handlers only on the main thread. The session's lock is gone.
- **Test:** `test_interrupted_submission_leaves_no_gap` and `async_clients/interrupt_blocks_session`.
- **Cost:** None.
