# A new request can be taken for a resend

- **Found by:** a model that read [the design](../design/idempotency-keys.md#one-request-on-two-components).
- **How it showed:** Two trace IDs whose hashes share 24 bits were submitted with one key and equal arguments, before and after the cached target ended. The second got the stored outcome, where any other trace ID is refused.
- **Cause:** A keyed fingerprint holds only those 24 bits.
- **On real processes:** Not reproduced. The node draws the trace ID, so it would take about 16 million deployments. gRPC cannot mark a target as cached.
- **Harm:** The answer is right for a repeat. Only a new request that reuses a key is misled, and that is [otherwise refused](key-after-new-deployment.md).
- **Fix:** A submission to a cached target stores its whole trace ID beside its key, and only that ID is a resend. A table of its own leaves the stored results as they are.
- **Cost:** One more row for each sessionless key, and one more read when any key expires.
- **Test:** `new_request_with_a_colliding_trace_is_not_taken_for_a_resend`.
