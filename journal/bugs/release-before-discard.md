# A manual session's release was ignored before the discard

Found by a model acting as tester, on real processes.

**Symptom.** A manual Rust session released a name and then discarded the result that had returned it. Both succeeded, and the object stayed until the session ended.

**Cause.** The kernel keeps a name that occurs in a stored result, which the client may not have read. Only automatic cleanup knew that order.

**Fix.** The client records which results it has read a name from. It repeats the release after their discard, unless the name has arrived again.
A process that crashes between the two leaves the release to its successor.

**Open for a crash, and not tried** (`connectors/release_before_discard --crash`). The shard would have to store the release, and cancel it when any process fetches such a result.
It would also need to know which results the client had read before it sent the release, which the protocol does not say.

**Cost.** Client memory for each reference in an undiscarded result, and one more sequence number for the repeated release.

**Tests.** `manual_session_can_release_a_name_before_it_discards_its_result`, `connectors/release_before_discard`.
