# A raised retention lets a long-delayed repeat run again

**Found by** a model acting as tester, on real processes.

**Symptom.** A partition holds an HTTP repeat for over two retentions, and an open raises `idle_timeout_s` meanwhile. The payment runs twice.

**Cause.** The `ExpiredKey` row is gone, and `backdate_deadline` subtracts the delay from a deadline that has the new retention.

**Fix.** A shard remembers an expiry for at least an hour, the default retention. A keyed request in an HTTP session that has waited longer for its deadline can only get a stored result.

**Rejected, not built.** Refusing every deadline that may predate the raise. That also refuses new keys from every holder of an older deadline.

**Tests.** `connectors/raise_readmits_forgotten_key` and `expiry_is_remembered_for_a_later_raise_of_the_retention_until_the_session_closes`. No test waits for the hour.

**Cost.** An open session with a short timeout keeps as many rows for expired keys as a default one.
