# Tests that the new mechanisms of 0.4 replaced

Flushes, keys at the target, one recovery authority and the refusal of old programs made many tests assert a rule that no longer exists.
Models that had not written the replacements compared them with the originals, mostly by their diffs, and did not read every one. They found these less strict.

| Test | What it no longer checks | State |
|---|---|---|
| `known/incomplete_join_stops_timers --own-timer` | Its timer became unordered, which hid a hang that 0.3 did not have. | `known/proof_stops_timer_of_join` has the old workload, and [passes](proof-stops-timer-of-join.md). |
| The kernel's `random_faults`, and the simulator's wait for idleness | They exempt or terminate a component that waits for a join, so neither can detect that hang. | Restored: only proofs may wait. |
| `known/proof_overtakes_follower_after_poll --unrelated`, and the kernel's test of another subscriber | A proof may precede the result of a follower that began after the flush. | Inherent; `Decision` is the safe pattern. |
| `known/quota_drops_outcomes` | It accepted any rejection, and a run in which nothing committed. | Restored. |
| `known/calls_hang_far_above_quota` | Its callee had moved to another shard after a failure. | Both workloads run. |
| `numbered_commands_past_the_quota` | It passes one quota instead of five. A callee in another shard could keep five. | Open. |
| `migrate_omits_handler_marker --confirmed` | The SDK's guard at run time, for which no other test was found. | Open. |
| `released_data` for formats 1 and 2 | `rollout rollback`, and the fulfilment of an old pending promise. | Open. |
| `revocation_misses_node --removed-node`, and the fault tests' `wait_until_leading` | What the manual now lists as a limit; a starved node is restarted after the timeout. | Accepted. |
| `forced_shard_sends_to_a_later_shard_after_comparing_their_channel` | It was deleted with the late comparisons. | Not replaced. |

`one_way_result_from_release_0_2` and `unchecked_upgrade --swap` now pass because they assert the existing behaviour, which the manual states. Neither is a fix.
