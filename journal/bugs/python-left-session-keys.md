# A keyed Python session refused new keys after its `with` block

**Found by** a model acting as tester, on real processes.

**Symptom.** One idle timeout after the block, each new key got `NotFoundError`, although the session was in use.

**Cause.** Leaving the block stopped the keep-alives, which renew the key deadline.

**Fix.** They continue while the application holds the session or one of its references. Renewing the deadline only before a call was rejected: a repeat that a partition delays would get a new deadline, and run again.

**Test.** `connectors/python_left_session_refuses_new_keys`, `test_left_session_is_freed_with_its_last_reference`.

**Cost.** Such a session starts to expire only once it is unreferenced or its client is closed.
