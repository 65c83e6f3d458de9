# A one-way message that fails after a tail call leaves no dead letter

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A payer sent a one-way payment to a router, which made a tail call to a ledger. The ledger refused it, and no component had a dead letter. Sent to the ledger directly,
it became one. The same happens if the router returns the call's promise, or settles a deferred result with the rejection.

**Cause.** For a one-way message, `take_reply_resolver` allocates a resolver whose promise has no record. The tail call is then a call, so `reject_message` rejects that promise, and `settle_promise` drops the outcome.
The guest ABI said that nobody watches this promise, but [concepts](../../docs/concepts.md#deliveries) and `Call::send` promise a dead letter for every failed one-way message.

**Fix.** A tail call in such a delivery is sent one-way, so its failure is an ordinary dead letter. Otherwise the commit stores a row for the promise, and its rejection leaves a letter of the router.

**Cost.** That row, and one more lookup for each result that nobody holds. The rejection of a dropped resolver or an upgrade counts too.
At first so did the router's own termination. That left a letter for each trade of a terminated contract, and failed three tests of the settlement example.

**Option not taken.** Keeping the whole message would allow a redelivery, but that would repeat a method that has committed. Its counts could also keep the object alive that holds the resolver.

**Limit.** A resolver that was taken before this fix has no row.

**A resolver in a lost shard.** A model found with simulator seed 6,746 that the row then stayed for ever, and left no letter. A replacement rejects each pending promise without a surviving resolver,
but `list_orphaned_promises` read only promise records. It now also reads these rows.

**Tests.** `failed_tail_call_of_a_one_way_message_is_a_dead_letter_of_its_callee`, `rejected_result_of_a_one_way_message_is_a_dead_letter_that_is_not_redelivered`,
`result_of_a_one_way_message_is_a_dead_letter_only_if_its_resolver_is_in_the_lost_shard`,
and `known/tail_call_drops_one_way_failure`, also with `--promise` or `--handler`. `state/one_way_result_from_release_0_2` is an expected failure.
