# A dropped keyed Python session never expired

**Found by** a model acting as tester, on real processes.

**Symptom.** An idle process kept sending keep-alives for a session that it had left and no longer referenced, so the session's objects were not freed.

**Cause.** A regression: [keep-alives continue](python-left-session-keys.md) until the session is freed, but the callbacks of its requests formed reference cycles with it. So did the traceback of a stored error, and an `UpgradedError` that was its own `upgrade`. Only the cyclic collector frees those.

**Fix.** A callback is dropped once it has run, and a stored error is raised as a copy. That `upgrade` is a property.

**Test.** `connectors/python_dropped_session_never_expires`, `test_left_session_is_freed_without_the_cyclic_collector`.

**Cost.** Waiting twice for a refused call raises two equal exceptions instead of the same one. A session that is part of an application's own cycle counts as referenced until that is collected.
