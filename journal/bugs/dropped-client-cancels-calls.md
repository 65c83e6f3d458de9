# Dropping a Rust client cancelled its unsaved calls

Found by a model acting as tester, on real processes.

**Symptom.** Calls of a session with manual cleanup were never delivered if the application dropped its handles before they were saved.

**Cause.** The client's task ended with its last handle. Only the close of an automatic session kept it running, and for 60 s at most.

**Fix.** The task runs until every command is saved or refused.

**Cost.** A dropped client with unsaved commands keeps reconnecting while the cluster is unreachable.

**Test.** `dropping_every_handle_cancels_no_call`.
