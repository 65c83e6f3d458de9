# A one-way message that fails after a tail call leaves no dead letter

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A payer sent a one-way payment to a router, which made a tail call to a ledger. The ledger refused it, and no component had a dead letter. Sent to the ledger directly,
it became one. The same happens if the router returns the call's promise, or settles a deferred result with the rejection.

**Cause.** For a one-way message, `take_reply_resolver` allocates a resolver whose promise has no record. The tail call is then a call, so `reject_message` rejects that promise, and `settle_promise` drops the outcome.
The [guest ABI](../docs/guest-abi.md) says that nobody watches this promise, but [concepts](../docs/concepts.md#deliveries) and `Call::send` promise a dead letter for every failed one-way message.

**Open.** No fix was attempted. Forwarding such a resolver could send a one-way message, as a stale one does. The other two forms need a record of the failure.

**Test.** `known/tail_call_drops_one_way_failure`, also with `--promise` or `--handler`. All are expected failures.
