# Members move into a hub's shard and stall it

**Found by** the release's runs on 80 machines, and reproduced on six cores by a model acting as tester.

In the first 10 s of `settlement`'s load, up to 93 components a second moved into the hub's shard, and calls took 5 to 8 s. In the reproduction, 500 of 640 members moved there
although they had stopped talking to the hub. Its deliveries fell from 3,000 to about 130 a second.

## Causes

1. A round with only a client's call proposed a move from the weights of earlier rounds, and weights did not decay with time. So the traffic of the set-up attracted members for ever.
2. A group merged into a shard without the test against chance. A contract and the accounts that had subscribed to it in the same shard counted as a group, and followed the accounts to the hub.
3. Each source paced only itself. The destination refused by its mean load of 5 s, which takes 3 s of saturation to pass 50%.
4. A refusal counted as a failed move, and doubled the component's stay. That is probably one reason why the rate limits that were tried first only slowed the convergence.

## Fix

- Only a round with a peer proposes a move. The proposal lasts 10 s, and its evidence is checked again at its start. Evidence is forgotten in an unusual silence, and needs more than three contacts.
- A group merges only if a fifth of its messages stay inside it.
- A destination has a token bucket of 5 to 15% of its worker. It answers a further offer with `MoveSignal::Deferral` and a time for the source's next one. That is no abort and has no penalty.

[The design](../design/placement-convergence.md) has the measurements, and what else had to change for placement to converge.

## Tests

`hub_attracts_no_member_that_has_stopped_talking_to_it` and `arrivals_from_any_number_of_shards_take_a_share_of_the_spare_time` run the policy on a simulated cluster. Both failed with the policy of 0.4, the second with
158 arrivals in one second. `concurrent_arrivals_do_not_grow_with_the_number_of_source_shards` is the former expected failure on real kernels, and now also requires that no move is aborted. The kernel's limit on transfers would satisfy its bound too.

The original script, `stalls/members_flock_to_hub`, held once with a release build: no move, no refusal, and a slowest call of 82 ms against 80 in its control phase. The first test replaces it.

## Cost and limits

- A shard takes 4 to 13 `settlement` escrows a second, so 500 callers of one hub need about 40 s to join it. They took under 10 s.
- Only the first offer of a move is paced. If the destination must first compile a module, the moves that it has accepted meanwhile begin together, up to the limit on transfers.
- A member that a hub really calls several times a second for over 10 s still moves there, at the bounded rate. In a slow set-up the registries do. They leave again when their own traffic begins.
