# Python's `SessionPool` failed for good once a session had ended

**Found by** a model acting as tester, on real processes.

**Symptom.** After `vatwork session close`, every new `follow_name` in that shard raised `UnknownSessionError`. A restore or a forced recovery has the same effect.

**Cause.** The pool never removed a session.

**Fix.** An import that finds its session ended replaces it, once. An existing root keeps failing on purpose: some of its calls have unknown outcomes, and later ones must not run as if those had.
The pool keeps the ended session until it closes, so that an unsaved call is still reported.

**Test.** `test_pool_replaces_an_ended_session_only_for_new_roots`. Seen to fail against the package without the fix.

**Cost.** None.
