# A caught `KeyboardInterrupt` blocked a Python session

- **Found by:** a model acting as a tester.
- **How it showed:** After 61 to 943 signals at random times, the next call was never answered.
- **Cause:** The application's thread consumed a sequence number and then queued the request. An exception between the two left a gap, for which later calls waited.
- **Fix:** The driver's thread numbers commands as it takes them from the queue. Python runs signal handlers only on the main thread. The session's lock is gone.
- **Test:** `test_interrupted_submission_leaves_no_gap` and `async_clients/interrupt_blocks_session`.
- **Cost:** None.

## The same test failed again, once

- **How it showed:** Every session of the client hung. The driver's thread was blocked in `Future.set_result`.
- **Wrong guess:** That the thread had died. The traceback was the test's `print_stack` of a live thread.
- **Cause:** `concurrent.futures.Future` uses a `threading.Condition`, whose `__enter__` and `__exit__` are Python functions. An interrupt inside them leaves the lock held. `Event` and `Thread.join` have the same flaw. The windows' counts were also updated in several steps, and a signal handler that called the client could deadlock on three plain locks.
- **Fix:** The driver's thread shares no lock with application threads. A waiter registers a callback with one dictionary write, and blocks on a queue of its own (`_waiters.py`). Only the driver's thread writes exact counts; an application thread advances a serial number, whose error after an interrupt disappears with the next message.
- **Test:** `test_interrupts.py` runs a handler before each bytecode instruction of `call` and `close` in turn, which replaces chance with enumeration.
