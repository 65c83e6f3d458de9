# An outage refuses a call with a new idempotency key

**Found by** a model acting as tester, on real processes.

**Symptom.** After a leaderless outage longer than `idle_timeout_s`, a first call in a live HTTP session gets `no_stored_result`.

**Cause.** `backdate_deadline` subtracted monotonic time from service time, which stops during the outage.

**Fix.** The node sends the deadline unchanged, and the request's age beside it. The shard uses the age only to look for an expiry of that key, so too high an age cannot refuse a new key.

**Rejected, not built.** Admitting a command after its deadline whenever no expiry is remembered. An `Invalid` refusal leaves no expiry, so a delayed attempt of a refused command could run.

**Tests.** `connectors/outage_refuses_keyed_call` and `age_of_a_request_refuses_only_a_key_that_may_have_expired_since`.

**Cost.** One field between nodes. A request that has waited for an hour is still refused with an unknown outcome, because the shard may have forgotten an expiry.
