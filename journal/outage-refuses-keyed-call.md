# An outage refuses a call with a new idempotency key

**Found by** a model acting as tester, on real processes.

**Symptom.** After a leaderless outage longer than `idle_timeout_s`, a first call in a live HTTP session gets `no_stored_result`.

**Cause.** `backdate_deadline` subtracts monotonic time from service time, which stops during the outage.

**Fix.** None yet.

**Test.** `connectors/outage_refuses_keyed_call`, which is expected to fail.
