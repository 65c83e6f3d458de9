# A rollout's key ignored `from` and the client

**Found by** a model acting as tester, on real processes.

**Symptom.** A second plan with the same `Idempotency-Key` and another `from` got the first, completed rollout. Another application's first use of the key got `conflict`.

**Cause.** Only the completed plan was stored, whose `from` can come from the tag, so the comparison left `from` out. The key had no client.

**Fix.** A new table holds the plan as it was sent, under the client and the key. A hash would be smaller, but would change with any later field of the plan. The lookup precedes the plan's checks,
so a repetition is not refused for what has happened since. The keys of 0.4 stay shared by all clients, and compare an explicit `from` too.

**Test.** `key_belongs_to_one_client_and_to_the_plan_as_it_was_sent`. Seen to fail against the crate without the fix. No test has a key of 0.4.

**Cost.** A second copy of each plan.
