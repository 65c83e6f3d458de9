# Termination cancels a leg that waits for a promise

Found by a model acting as tester. A contract sends one leg to a reference and one to an unresolved promise, and exits later. The second leg becomes a dead letter. **0.4 gave up, by this argument.** The last section has the fix.

Three properties conflict: the proof is issued, no message follows it, and every saved message is delivered. The promise's decider may resolve it only after it has seen the proof, and to itself. Then one of the three must fail.

| Option | Why it is worse |
|---|---|
| Deliver after the proof | An escrow refunds on the proof and then receives `commit`. |
| Hold the proof until the promise settles | A counterparty that never answers withholds the proof for ever, and with it every refund. A call to the contract itself deadlocks. |
| Hold it for a limited time | The same loss, later. |
| Trap an exit while such a message waits | A timeout handler that refunds and exits is rolled back whenever the counterparty is silent, which is when it runs. A message cannot be withdrawn, and `Admin.terminate` cannot be refused. |

The argument needs a proof that somebody has seen. In the reproduction nobody monitors the contract, so its leg could be kept until a proof is first requested. That was not tried.

No option would make the two legs atomic, because the promise can also be rejected. The cancelled leg is kept, as a rejection or a dead letter.

A second model checked the argument. It holds only while the decider has not resolved the promise, so it does not cover [a resolution that the contract's shard has yet to learn](leg-to-resolved-promise.md).

A third model agrees for a promise that never settles, or settles only after the proof: no rule can deliver the leg and also issue a proof that nothing follows. It also agrees that the reproduction is not that case. Keeping an unobserved contract's leg would pass it, but would help no contract that an escrow monitors or anybody calls, and would make a delivery depend on whether somebody has looked. So that was not built.

The remedy is a [`Decision`](../design/decisions.md). Test: `known/termination_cancels_one_leg`, which now uses one.

## Fixed in 0.5: the proof of an exit waits

A model acting as tester showed the case again, without a `Decision`. The argument above gives up the saved message, which is the only one of the three properties that the first guarantee promises. A withheld proof is late, and never wrong.

After `exit`, the proof now waits until no message of the component is queued at a promise. `inspect` and `list --problems` name the promise. `terminate` ends that wait, and never begins one, because it must be able to stop any component.
A message to a promise whose resolver the component itself held is refused at once: only the proof could settle it.

Delivering the leg unless its target has received the proof was rejected. It needs a record for each receiver and terminated component, and helps no escrow that monitors its contract.

**Tests.** `proof_of_an_exit_follows_the_messages_that_wait_for_a_promise` and `terminate_cancels_the_messages_that_withhold_the_proof_of_an_exit` failed without the fix.
`exit_does_not_wait_for_a_promise_that_only_the_component_itself_could_resolve` guards the exception. The oracle of `random_order` permits a cancellation only after `terminate`.

**Cost.** A decider that never answers, or that waits for the component itself, withholds the proof until an operator acts. That delays refunds, and the abort of a `Decision`. `terminate` still cancels a waiting leg.

## Three faults of that wait

A model acting as tester found them, on real processes. The tests were not run without the fixes.

**Two exited contracts withheld each other's proofs for ever.** Each had a message at a promise that only the other's proof could reject. After a wait of 5 s, an exited component now rejects its resolvers
as `ResolverDropped`, and its queued calls as undelivered. No proof comes earlier, and no message to a promise of a running decider is cancelled. Test: `exits_that_wait_for_each_others_promises_get_their_proofs`.

| Option | Why not |
|---|---|
| Reject at once | Callers would lose the proof in every short wait. |
| Extend the search for promise cycles to exits | Each held or queued resolver would need a location report whenever the awaited promise changes, and flushes follow the same reports. |
| Reject a `Decision` too | The first draft did. The SDK reads a rejection without a proof as `Unknown`, so it still waits for the proof. Nothing can be sent to it, so it is in no such cycle. |

The cost: the callers of an exit that waits for over 5 s get no proof in their rejection, and need a monitor.

**After a move, an exit waited for ever for its own promise.** The scan stopped at the result of a call to that promise, which now came first in key order. It now refuses the messages at all own promises before it waits.
Test: `exit_after_a_move_does_not_wait_for_the_components_own_promise`.

**A leg to the promise of a `retry_on_upgrade` call was still refused,** because the retry handler's context holds that resolver. While an exit waits, the current attempt is now the final one.
Test: `exit_delivers_a_message_to_the_promise_of_a_retried_call`.

## Left open

- `admitted/terminate_cancels_saved_leg`. The argument above covers a promise that never settles. This one settles a second later, and nobody has seen the proof.
- `admitted/silent_decider_withholds_proof`, which the fix introduced. With `--decision`, the escrow's `Aborted` waits too, because that rejection holds the proof.
