# A shard that missed the first page later skipped events without an error

**Found by** two models acting as testers. A shard was unavailable for a consumer's first page, and events that were appended afterwards expired before the second.
The chain skipped 1,048 of 2,000 events without `skips_expired`.

**Cause.** The cursor marked the partition as unstarted, and the reader accepted every refusal of such a partition. So "oldest" meant the oldest event at the shard's first answer, however late.

**Fix.** Only a read without a cursor accepts the refusal. With a cursor it is an error like that of any other partition, also for the gap of a replaced shard, and for cursors of 0.4.

**Cost.** The reader cannot tell when the events expired, so it also fails if all of them had expired before the first page. Comparing times would have made the answer depend on clocks.
A consumer passes `skips_expired` once.

**Test.** `events_expire_with_an_error_in_a_shard_that_was_unavailable_for_the_first_page`, which fails without the fix.
