# Planted bugs

A simulation that passes proves little until it is known to fail. Each bug below was planted alone, and
`vatwork-sim 0..N` ran until a seed failed. CI runs seeds 0 to 299. Seed numbers change with the code, so read them as rates.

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
| Vote while recovering | 300 | Replicas diverge. In CI: replication's `rolled_back_replica_waits_for_the_voter_that_remembers_its_acknowledgements` |
| Vote after recovery without having caught up | 300 | Replicas diverge. In CI: replication's `recovered_replica_does_not_vote_for_a_log_older_than_the_best_reported` |
| Acknowledge appends while recovering | 6 | The cluster never becomes healthy |
| Acknowledge appends before their fsync | 292 | Replicas diverge |
| Truncate the log past the flushed index | 29 | The cluster never becomes healthy |
| Install a snapshot over the old rows | 2 | Replicas diverge |
| Confirm a wiped founder's second bootstrap | none in 1,000 | Only a scripted test: replication's `wiped_majority_does_not_bootstrap_the_group_again` |

## What escaped at first

| Bug | Why 1,000 seeds or more missed it | Change |
|---|---|---|
| Both faults in a promise's queue | The kernel forwards 128 messages in a turn, and no queue was longer than 40 | A task queues 400 |
| Reads without confirmation | A read went to one node, and was stale only across an upgrade | Reads go to every node, and must show the latest committed delivery |
| Proof before acknowledgement | The proof must travel by a third shard faster than the message travels directly | Slow one-way links, and a task that relays the proof among three distinct components. It still takes thousands of seeds |

Keeping the epoch was meant to test G2, but it fails so early and in so many ways that it says nothing about that check. The
uncommitted epoch was planted for that purpose. Likewise, acknowledging while recovering fails on progress before it loses an entry;
`crates/replication/tests/recovery_model` covers that rule's safety.
