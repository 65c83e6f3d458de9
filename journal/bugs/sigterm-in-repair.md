# A SIGTERM during a repair was lost

Found by a model acting as tester, on real processes.

**Symptom.** A node that received SIGTERM after its scrub had begun a repair restarted itself instead of exiting.

**Cause.** A repair always ended with a restart. The signal's only listener was a task of the event loop's runtime, which has stopped while the store is copied.

**Fix.** A thread of its own records the signal, and the node does not restart once it has.

**Test.** `replication/sigterm_lost_in_repair`.
