# The back-off of one second added up to minutes

Found by models acting as testers. With 500 independent retry loops, one rejection took 31 s. Upgrades of a second component doubled a storm's duration each time.

All delays of one caller and callee were summed, to bound a caller that doubles its calls. And a chain restarted only for a higher incarnation number, whichever component had it.

Each handled rejection now permits one more with its own delay. Only the excess is summed, once it reaches 16 delays. A first threshold of 64 s let a doubling caller store 5,594 rows, which failed `endless_and_multiplying_retries_add_a_few_rows_a_second_at_most`. A chain restarts for any upgrade that its shard did not know of when the call was made.

Considered and dropped: capping the sum lets the doubling caller grow exponentially, and storing the component in the chain lets two stored markers restart it for ever.

A caller that has multiplied that far, and whose every handler makes several calls, keeps the summed delays until its calls succeed.

Tests: `backoffs_of_independent_calls_do_not_add_up_even_after_a_failover`, `upgrades_of_a_second_component_cause_no_backoff`, and the unchanged `endless_and_multiplying_retries_slow_to_one_for_each_maximum_backoff`.
