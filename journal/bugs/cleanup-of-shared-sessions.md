# Automatic cleanup broke a session with a key

Found by a model acting as tester, on real processes.

**Symptom.** With a `key` and the default cleanup, dropping a Rust session deleted its idempotency keys, so a repeated payment ran twice. Dropping a reference
took it from the other processes too, and got the dropping process fenced.

**Cause.** Automatic cleanup assumed that the handle was the session's only user. The kernel counts a name once for all processes, and a release is a numbered command.

**Fix.** A session with a key is never closed automatically, and its imports and keyed results' references stay held. A process that makes only keyed calls thus
releases nothing. What numbered commands return is still freed, the rest of it when the last handle is dropped, since a process that uses them owns the session.

That first version kept the imports only in each process, and a tester had the owner receive another's import in a numbered result, and drop it. The kernel now marks
the names that imports and keyed results return, and an automatic release skips them.

**Rejected.** Releasing nothing in such a session: an application that creates objects would reach its quota.

**Cost.** The session stays until its idle timeout. Each such name takes one more row.

**Tests.** `automatic_cleanup_leaves_a_keyed_session_to_its_other_processes`, `async_clients/automatic_cleanup_in_shared_session`, `async_clients/dropped_result_releases_import`.
