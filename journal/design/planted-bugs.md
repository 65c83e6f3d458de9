# Planted bugs

A simulation that passes proves little until it is known to fail. Each bug below was planted alone, and
`vatwork-sim 0..N` ran until a seed failed. CI runs seeds 0 to 599. Seed numbers change with the code, so read them as rates.

| Planted bug | First failing seed | Check that failed |
|---|---|---|
| Acknowledge a command before its commit | 0 | A saved message is never delivered |
| Send channel frames before their commit | 0 | G1, on a delivered message |
| Answer reads without confirming leadership | 30 | A deposed leader denies that a component exists |
| Reject only the promises that the upgraded component created | 13 | A call that must settle does not |
| Reject durable resolvers at an upgrade | 27 | G3: a live resolver is stale |
| Reject with `Terminated` at an upgrade | 2 | G3: wrong outcome |
| Keep the epoch at a change of leader | 0 | A request is never answered |
| Issue names before the new epoch commits | 99 | G2: a name of an uncommitted delivery is issued again |
| Skip channel deduplication | 2 | G1: one spawn creates two components |
| Skip session deduplication | 0 | G1: second delivery |
| Notify a watcher before forwarding the promise's messages | 70 | G1: a later message overtakes |
| Let a message to a settled promise pass its queue | 49 | G1: a later message overtakes |
| Drop one-way messages to abandoned objects | 2 | G1, on a message that is not stored |
| Issue the proof before final messages are acknowledged | 3,671 | G6: a proof overtakes a message. In CI: the kernel's `proof_waits_for_final_messages_but_not_for_unrelated_ones` |
| Deliver a proof ahead of final messages in the inbox | 97 | G6: a proof overtakes a message |
| Do not wrap `Terminated` after a tail call | 45 | G6: a third party's death |
| Accept any name in a stored record | 2 | The history checker |
| Lose an increment on receiving a known identity | 0 | The kernel's own assertion: a held promise has no row |
| Lose the decrement of a remote object | 0 | The auditor's recount |
| Do not resume sweeps at a change of leader | 2 | Leaked rows |
| Vote while recovering | 300 | Replicas diverge. In CI: replication's `rolled_back_replica_waits_for_the_voter_that_received_its_acknowledgements` |
| Vote after recovery without having caught up | 300 | Replicas diverge. In CI: replication's `recovered_replica_does_not_vote_for_a_log_older_than_the_best_reported` |
| Acknowledge appends while recovering | 6 | The cluster never becomes healthy |
| Acknowledge appends before their fsync | 292 | Replicas diverge |
| Truncate the log past the flushed index | 29 | The cluster never becomes healthy |
| Install a snapshot over the old rows | 2 | Replicas diverge |
| Confirm a wiped founder's second bootstrap | none in 1,000 | Only a scripted test: replication's `wiped_majority_does_not_bootstrap_the_group_again` |

## Backup, restore, rollouts, expiry and limits

| Planted bug | First failing seed | Check that failed |
|---|---|---|
| Frames name no cut | 15 | A cut is inconsistent although no leader changed |
| The same, and the client does not check the channels | 13 | G1: the cut holds a delivery without its sending |
| `Capture` replaces the capture that a frame caused | 15 | A cut is inconsistent although no leader changed |
| A captured shard does not hold its responses | 3 | A cut holds a client's command, but not its cause. [31 of 600 seeds fail](../bugs/replaced-tests-of-0.4.md#the-simulators-check-of-the-hold) |
| Prepare a cut without a commit | none in 1,500 | Only a scripted test: the host's `a_leader_without_a_majority_prepares_no_cut` |
| Leave the modules out of a backup | 3 | G4: a valid module is unknown |
| Leave the names out of a backup | 1 | A name was lost |
| Keep the generation at a restore | 13 | G2: a name is issued twice. The session and leak checks, which fail first, were off |
| Accept the original cluster's sessions | 1 | An old session is answered |
| Refuse those sessions, but do not close them | 1 | Leaked rows |
| Load a repeated chunk again | 7 | G2: a name is issued twice |
| Start a kernel on a partly loaded shard | 7 | Leaked rows |
| Abandon a forming shard during a restore | none in 1,500 | The host's `a_shard_that_a_restore_adds_keeps_its_id_while_a_founder_is_down` |
| Halt a rollout despite an outdated revision | 13 | The rollout's state |
| Count a skipped target twice | 13 | The rollout's state |
| Soak one canary late | 3 | The rollout's state |
| Halt one failure late | 3 | The rollout's state |
| Keep a failure although another driver's upgrade succeeded | 81 | A target's outcome |
| Do not record a session's requests as activity | 34 | A session expires early |
| Do not restart idle timeouts at a change of leader | 1,375 | A session expires early. In CI: the kernel's `new_leader_restarts_the_idle_timeout_of_a_session` |
| Check a waiting session only after 10 minutes | 24 | Leaked rows |
| Keep an idempotency key for half its retention | 2 | A key expires early |
| Never expire an idempotency key | 2 | Progress |
| Keep an expired result's uses of its names | 16 | The auditor's recount |
| Do not count sent messages toward the quota | 58 | A delivery sends more than the quota |
| Do not report refunds to another shard | 2 | The auditor's recount |
| Count a migrated context as growth | 425 | A migration is refused |
| Drop a due alarm when the slice's time is over | 19 | A timer never fires |
| Keep a range marked as empty after an insertion | 2 | A scan misses an entry |
| Acknowledge a shed command | 1 | A call gets the wrong response |

## What escaped at first

| Bug | Why 1,000 seeds or more missed it | Change |
|---|---|---|
| Both faults in a promise's queue | The kernel forwards 128 messages in a turn, and no queue was longer than 40 | A task queues 400 |
| Reads without confirmation | A read went to one node, and was stale only across an upgrade | Reads go to every node, and must show the latest committed delivery |
| Proof before acknowledgement | The proof must travel by a third shard faster than the message travels directly | Slow one-way links, and a task that relays the proof among three distinct components. It still takes thousands of seeds |
| A chunk loaded again | The client rarely crashed after the shards had begun to serve: seed 1,485 | One completed attempt in five is repeated |

Keeping the epoch was meant to test G2, but it fails so early and in so many ways that it says nothing about that check. The
uncommitted epoch was planted for that purpose. Likewise, acknowledging while recovering fails on progress before it loses an entry;
`crates/replication/tests/recovery_model` covers that rule's safety.
