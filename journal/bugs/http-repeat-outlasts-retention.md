# A delayed HTTP repeat ran although its target still had the key

**Found by** a model acting as tester, on real processes.

**Symptom.** A repeat without `Vatwork-First-Attempt` arrived after its session's retention of 5 s, and ran again. The manual stated it.

**Cause.** A session may reuse its own key after its retention, and the target judges that by the submission's time. For HTTP that time was the arrival at the node, which says nothing about a proxy's delay.

**Fix.** A request without the header has an unknown age, and gets `conflict` for as long as the target has the key. Refusing every reuse was simpler, but gRPC clients send their time, and would only have lost by it.

**What remains.** After at least 25 hours the key is removed, and a delayed repeat has the same bytes as a new request. Only the header can tell them apart.

**Tests.** `admitted/delayed_http_repeat_runs_again` failed without the fix. `request_of_unknown_age_cannot_reuse_a_key_that_its_target_still_has` needs the new option, so it could not run before.
`connectors/fetch_gets_outcome_of_reused_key` and `connectors/random_key_expiry` reuse keys on purpose, and now send the header.

**Cost.** An HTTP caller that reuses a key within 25 hours must send the header.
