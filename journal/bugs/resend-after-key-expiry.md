# A late resend ran again after its key had expired

**Found by** a model acting as tester, with a partition and with a paused node.

**Symptom.** One HTTP request in a session ran twice and got 200, when its node was away for longer than the session's idle timeout.

**Cause.** A key deduplicates resends only while its result is stored, and nothing limited how late a resend could arrive.
The Rust and Python clients had the same fault in a shared session.

**Fix.** Each `SessionOpened` carries a deadline in the shard's service time, nearly one retention ahead. All attempts of a submission carry the
deadline that preceded the first one. After it, a key without a result is refused with an unknown outcome. A result is stored after the deadline
was issued, so it cannot expire earlier. The deadline derives from the *stored* service time, because a new leader continues from that.

A timeout in the client cannot stop an attempt in a paused node or a socket's buffer. An age in each resend misses a delayed first attempt.
Wall clocks would make the guarantee depend on their skew.

**Tests.** `resend_with_a_key_deadline_never_runs_again` in the kernel, two in Python's `test_fencing.py`, and the reproduction `clients/resend_after_key_expiry`.

**Cost.** Two protocol fields. A node asks for an HTTP session's deadline at most every fifth of its idle timeout, which adds a round trip to that request.
A keep-alive can cause a commit in an idle shard. A keyed command that stays unsaved for over half the idle timeout can fail instead of waiting.
Clients of release 0.2 send no deadline, and need an upgrade.
