# A move turned a resolved promise into an unresolved one

**Found by** a model acting as tester, on real processes, with default settings and no fault.

**Symptom.** A payer stored a promise, handled its resolution, and was moved. It then sent `deposit` through the promise and `withdraw` directly, and the bank got `withdraw` first.
A delivery that sent through the promise and exited trapped. If the former host failed over meanwhile, the receiver's ordered timer passed the confirmed payment.

**Cause.** The image had the outcomes of complete watchers only. Every other promise became an unsettled proxy in the destination, where a message waited for a subscription.
That also applied to promises in queued messages, in dead letters and within outcomes.

**Fix.** The image has the [outcome of every settled promise that it leads to](../design/moved-outcomes.md). The pause's estimate includes them.

**Components that 0.4 has moved.** The conversion lists each unsubscribed proxy that a moved component stores, and the leader subscribes it. Two cases remain, each only for such a proxy: a message that is sent
within the round trip of that subscription, and a promise that is itself inside an outcome, a queued message or a dead letter. Closing them would stop each moved component until other shards have answered.

**Why the random tests missed it.** Their oracle checked the order of direct messages only. It now has the rule `MessageFollowsResolvedPromise`: once a component has resolved a promise or handled
its watcher, and while it stores it, its messages to that promise precede its later ones.

**Tests.** `deadlines::moves::resolved_promises`, with a move of each component before each call, and `random_programs_keep_the_order_of_messages_to_stored_promises_while_components_move`. They failed with the fix disabled: the random one in 3 of its 20 seeds.

`repeat_with_moves!` runs 13 older directed tests of proofs and order in the same way. Another 15 were tried, and showed no bug: 4 passed and were too slow to keep, 5 did not finish in the time allowed, 1 makes no call before its outage,
and 5 failed because they assert a delay that needs their placement, or call across the link that they break.

**Cost.** Two writes and a copy of the outcome for each settled promise that moves, and one read for each stored promise before the pause. Tables `image_outcomes` and `missing_outcomes`.

## Left open

`moves/move_of_release_0_4_reorders` shows a promise inside an outcome, and with `--stored` a message within the subscription's round trip. A promise in a queued message or a dead letter is known only by reading.
