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
| `costly_result_suspends_watcher`, `costly_error_suspends_watcher`, and four reproductions with costly arguments | The entry point is now unmarked, so it cannot suspend. A marked one, or a deployed module with `on_trap = suspend`, is suspended by input that 0.3 rejected. | [Restored](argument-suspends-marked-method.md). |
| `http-order-failover`, and the kernel's test of sequential calls | The order between two clients. | A [documented break](../design/payers.md). |
| `stress/retries_prolong_refusal` | That a client whose sends lack credit gets 429. It now waits. | The same. No test covered [sends that 0.3 saved](shared-lane-credit.md#sends-of-release-03); one does now, and fails. |
| `a_leader_stays_after_a_single_stall` | A stall of 400 ms. It has 90, because a busy leader is now replaced after 100. | Accepted for the failover target. |
| `a_delivery_that_freezes_every_leader_commits` | Progress while every leader's whole process stalls for seconds. Only worker threads stall now. | A delivery can no longer cause that. |
| `restarts_reset_the_timeout_and_do_not_lengthen_it` | A failover within 1 s after repeated restarts. Its replacement has only pauses. | Restored. |
| `the_idle_cost_of_a_node_does_not_grow_with_the_cluster` | A voter of the control group may send 46 packets a second to 12 peers, instead of 18 to 8. | Accepted for five voters. |
| 14 reproductions, `random_recoveries`, and the simulator's runs that lose data | They turn the fourth and fifth control voters off, so they do not cover a recovery with the default control group of five or more nodes. | Open. |
| `stream_to_an_unresolved_promise_stalls_alone_until_that_resolves` | That the stream stops. It may queue 8 MiB in 4 s instead of 4, and keeps growing. | The cost of [detecting that cycle](credit-cycle-through-promise.md). |
| The kernel's `RandomRun` of deadlines | That no call is refused. It resends after a refusal. | Follows from refusing a backlog of 750 ms instead of 4 s. |
| `exits_of_a_tree_do_not_delay_the_proof_of_a_bystander` | A backlog of 10,000 jobs. It has 4,000, for as many exits. | Accepted. |
| `known/flood_evicts_handshake`, `connectors/promise_chain_limit`, `disk_loss_during_demotion`, `constant_retry_loops_accumulate_backoff --bystander`, and three `expected_failure_of_*` tests | They failed. They now assert the existing behaviour, or are deleted. | Stated limits, not fixes. |

`one_way_result_from_release_0_2` and `unchecked_upgrade --swap` now pass because they assert the existing behaviour, which the manual states. Neither is a fix.

`endless_and_multiplying_retries_add_a_few_rows_a_second_at_most` allows a third more rows, and hides no regression: release 0.3 also has four rows for each loop (493 in each of four tables).

## Five control voters

| Coverage | What is missing | State |
|---|---|---|
| Resizing the control group under faults | The audit scenario that changes the replica count with a leader's fault at each step now leaves the control group at five voters. The scripted resize, `control_group_has_five_voters_while_five_nodes_work`, has no replication. | Open. |
| `replace-shards` and `random_recoveries` | Both run only with the fourth and fifth voters off, as above. | Open. |
| A refused import under a [lagging map](import-with-a-lagging-map.md) | No scripted test shows that it opens no channel, and gives no false `NotFound`. Simulator seed 20227 found one. | Open. |

## Rollouts driven by the cluster, and moves

A model that wrote none of the changes read the diff of each existing test, without running them. It found only these less strict.

| Test | What it no longer checks | State |
|---|---|---|
| `operator/lost_shard_hides_rollout_traps --unchecked` | That a lost canary halts the rollout. The driver outlives the command, so it halts at the first trap, before the loss. No other test reaches the halt for `loss_count` alone. | Restored as `--no-traps`, whose control must complete the rollout. |
| `operator/skipped_target_hides_traps`, deleted | That new traps halt a rollout after `resume --force` has accepted those of a terminated canary. `unrecorded_upgrade_of_a_terminated_target_is_not_skipped` is older, and causes no trap. | Restored in part as `new_trap_halts_the_rollout_after_that_of_a_terminated_canary_is_accepted`. Its canary is recorded before it ends. The original's was not, so traps of an unrecorded, terminated canary remain untested. |
| `operator/batch_starts_after_abort`, deleted | That no component is upgraded after an abort. Its replacement shows that the controller refuses `BeginBatch`, but no test counts a real driver's upgrades after an abort between batches. | Open. |
| The controller's `request_rollout` | That a resend gets the same answer. It compares only the stored rollouts, also for an operator's commands, so a resent abort or promotion may be refused unnoticed. | Restored for every request but a step. |
| The simulator's rollout | That a valid request is never refused. Any step or command may now get `Conflict`, not only an abort. | Follows from `BeginBatch`, but is wider than it needs. |
| `known/rollout_from_old_module_is_refused` | That the command of 0.3 works unchanged. It needs `--allow-irreversible`. | A documented break. |
| `a_stalling_follower_delays_no_call_and_is_not_chosen_as_the_successor`, unchanged | The default at every load. A leader whose machine is 25% busy now batches, and another test allows that stall three commit times. The simulator batches always or never, and does not cross the threshold. | Accepted for the CPU time. |
| The simulator's `Marker::find_ids` | That each marker has a valid ID. It skips malformed ones as well as split ones, in runs without moves too. | Open. |
| The recount's `may_await_attempt` | That a resolver's holder watches the attempt which its record names. Any session passes, as does any component that has moved. | Open. |

Another model read the diffs of those three restorations and of the later test changes, up to turning automatic placement on. Apart from the unrecorded canary, it found no weaker check.
`joining_nodes_get_an_even_share_of_the_replicas` expects three replicas on each node instead of two, because each added node now adds a shard.
`clients/audit_record_lacks_token` selects the suspension's record by its action, because the operator's call now has a record too.
## With automatic placement as the default

| Test | Change | Reason |
|---|---|---|
| `joining_nodes_get_an_even_share_of_the_replicas` | Expects six shards and three replicas on each node, instead of two | Each joining node now adds a shard. |
| `clients/audit_record_lacks_token` | Selects the action that starts with `suspend` | The operator's call of a method of that name now has a record too. |
| `state/harness.py`, `upgrade_nodes` | Accepts the refusal of old modules in any node's log, instead of node 1's | It failed once at a load average of 270. The logs were gone, so it is an inference from the code that the harness's `stop_nodes` had ended node 1 before it logged the refusal. A follower that had not applied the component's rows would look the same. |

## Streams, scheduled cuts and sites

A model that wrote none of the changes reviewed the diff of each existing test, simulator workload, invariant, limit and seed, up to the commit that bounds the round trips of queued decrements. It also wrote the restorations, which [another model has reviewed](#review-of-those-restorations).

| Test | What it no longer checks | State |
|---|---|---|
| The simulator's wait for unfinished moves | A run with `--moves` in which no route has been committed yet. | Restored. |
| `shard_captures_before_it_accepts_a_message_sent_after_the_cut`, deleted | That a resent read gets the same chunk from RocksDB. Its replacement has the memory store, and skipped the check of the channels if the sender's capture failed. | Both restored, the first as `resent_read_of_an_image_gets_the_same_chunk`. |
| `no_client_sees_an_effect_after_the_capture_until_the_shard_resumes`, replaced | That a resend of the step which ends the hold gets the same answer. | Restored for `Capture`. |
| `token_that_repeats_captures_delays_few_calls_and_no_other_backup` | That the operator's next cut can hold responses: it had no window. The token's 300 cuts also have no image now. | The window is restored. |
| `expected_failure_of_termination_whose_waiters_have_moved`, replaced | That moved waiters at most double the items of a shared proof. **That assertion would still fail.** The replacements bound the work and reads of the waiters' shard, which is [the bug](termination-after-moves.md), but by the kernel's own estimate, and left the items unbounded. | A limit of three times, chosen after the result, detects growth. The known issue was removed without a new measurement on 80 machines. |
| The simulator's backup | Captures that are up to 300 ms apart, with traffic between them. They were only as far apart as the clocks are uncertain. | Without the hold, none of the first 3,000 seeds failed with `--backup-token`. [Restored](#the-simulators-check-of-the-hold). |
| The simulator's recorder | That an execution commits at most once, after the first committed route of a run without `--moves`. The exemption covers every component, not only the moved one. | Accepted: such a run failed falsely before. It applied to one of some hundred runs. |
| The simulator's leak check | Nothing that it did. It exempts the new tables `stream_chunks` and `stream_epochs`, so it cannot show that retention frees them. | Kernel tests cover retention. |
| The simulator's `--streams` | A migration appends no event in a run with a storage quota, because the model cannot predict that refusal. | Open: no test of streams has that case. |
| The recount's check of reference trees | That a shard is in the tree of each root that a keyed HTTP session or a closed session imports. It uses the kernel's own predicate. | Follows from [weak imports](../design/following-moves.md#weak-imports). The simulator has no such requests. |
| The simulator's keyed commands | That no resend is refused as a conflict. A refusal with an unknown outcome now passes, and no outcome is checked for it. | Accepted: the request must be older than the retention of results. |
| The simulator's seeds | Half of all runs now vary the machines' load, and runs with automatic placement have more traffic. No seed or limit was dropped, but a listed seed such as 880 may no longer reach its original schedule. | Accepted. |

The three tests of the hold budget, the overlapping cuts, `replacement_does_not_serve_if_a_frame_of_the_lost_shard_arrived_after_the_cut` and `completed_trades_leave_no_rows_but_their_events` are as strict as the originals.

| Other gap | State |
|---|---|
| A machine that is 60% busy has a pipeline depth of 1, so tests with real processes on a busy machine do not cover the default of 2. | Open. Half of the simulator's runs now cross that threshold. |
| No test shows that a hub chooses no relay that is short of packets (`is_short_of_packets`). | Open. |
| The limits of the new tests in `sites.rs` were raised after their first results: the outage from 300 to 350 ms, the steady latency by 10 ms, and the failback from 8 to 10 s. | They record today's behaviour, and are no independent targets. |

### Review of those restorations

A model that wrote none of them compared commit fb6c8fd1 with the original tests. It ran only the simulator's change.

- The checks of a resent read, a resent `Capture`, the sender's capture, the operator's window and unfinished moves are at least as strict as the originals.
- `moved_waiters_at_most_triple_the_items_of_a_shared_proof` has the original's 40 waiters and 10 contracts, and adds a restart of the leader. Its limit is weaker, as the table says.
- Commit 48a93bc8 adds two checks of failure domains and reformats one test, and fc6f4449 changes only this file. Neither restores or weakens a check.

### The simulator's check of the hold

Half of the backup's attempts now extend each end of each group's window by up to 240 ms, and the random traffic precedes each window's own start.
During every scheduled cut, a client sends commands to the shards in turn, each after the previous response. The cut must hold a prefix of that chain.
Its commands send no frame, because a mark would order the captures without the hold. The earlier checks remain.

| Planted bug | Windows | Failing seeds of 0 to 599, with `--backup-token` | Without it |
|---|---|---|---|
| No hold | Not extended | 8 | Not run |
| No hold | Extended | 31, first 3, 10 and 29 | 31, first 3, 15 and 22 |
| No marks | Extended | 17, first 3, 46 and 111 | Not run |

Without the token, all 31 fail at the chain's check. About a fifth of the seeds complete a backup. With the hold, seeds 0 to 2,599 pass with and without `--backup-token`, as do
CI's seeds with moves, streams and a partial data loss. Each of CI's ranges must reach a cut that splits a chain between two shards.

The first version opened the chain's sessions before `Prepare`. Seeds 163 and 347 then failed, because a forming shard was abandoned and its session was rightly refused with `NotFound`.
The sessions now open after `Prepare`, which already restarts the attempt in that case. The simulated client still ignores `throttle_ms`, so the simulator does not cover that wait.

## During the release's proof

A model that wrote neither change read both diffs.

| Test | Change | Verdict |
|---|---|---|
| The audit's `send_until_answered` | An attempt's timeout [excludes the lag](audit-client-retry-collapse.md) of the audit's event loop. | As strict. That timeout only causes a repeat, and the verdicts still use wall time. |
| `NameLog` of `lifecycle`, and `site_loss.py` | Names may descend when the generation changes to the current one. | As strict: the script now requires a new generation, and the order within one is checked as before. |

`expected_failure_of_termination_whose_waiters_have_moved` came back with its original limit, until [the stall was fixed](termination-after-moves.md).

The simulator's final read of a stream now repeats if a timer appended meanwhile, and omits shards that were abandoned while they formed. It is as strict:
the only exit is still the equality with all of the model's events, and each read now has a deadline.
