# A reopened session expired while its client was connected

**Found by** a model acting as tester.

**Symptom.** A process opened an existing session with a longer idle timeout than the first. It got `UnknownSessionError` after a pause.

**Cause.** The session keeps its first timeout, but the clients timed their keep-alives by their own argument. `resume_session` guessed 2 s.

**Fix.** `SessionOpened` reports the session's timeout, and both clients use it.

**Test.** The reproduction `clients/reopened_session_expires_in_use`.

**Cost.** One protocol field.
