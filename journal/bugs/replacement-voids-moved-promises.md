# A replacement rejected the promises of a component that had left the shard

**Symptom.** A model acting as tester found it on real processes. A contract opened a `Decision` and moved, and its former host was replaced. The intact escrow got `Unknown`, and `commit` then returned `Ok`.
Likewise, the deferred result of a one-way message failed without a dead letter.

**Cause.** Promises stay in the shard that created them, and a replacement rejected all of its own. Before components could move, nearly all of those had lost their resolver too.

**Fix.** The survey already visits each resolver to repair its location. A promise whose resolver a survivor holds now stays pending, with that location. An outcome without references is taken from a survivor's unacknowledged `Settle` or from its proxy,
since a contract can commit during the outage. The row of a one-way message's result stays while its resolver exists, and otherwise becomes a dead letter unless the result is known to be a success.

A promise whose resolver follows another one is still rejected as unknown: it could be in a cycle whose probe was lost. So is one whose outcome only the lost shard had.

**Tests.** `promise_from_a_lost_former_host_gets_the_outcome_that_its_intact_resolver_gives` and `rejected_result_of_a_one_way_message_in_a_lost_former_host_leaves_one_dead_letter`. Both fail without the fix.

**Cost.** `replace-shards` holds an entry for each such resolver and outcome.

## Left open

`admitted/replacement_loses_verdict` shows three cases: an outcome that only the lost shard had, one with a reference (`--reference`), and a resolver that follows a promise (`--follower`).
The last needs a plain promise, since a `Decision` cannot follow. The last two did not show with the escrow in the contract's shard, only with it in a third one.
