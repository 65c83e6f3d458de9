# Tests that the fixes of 0.5 changed

A model that wrote none of the changes reviewed them, from 87fd42b2 to 3f3d6abe. It read the diffs, and compiled and ran nothing.
The tables omit added tests, added cases and assertions, and changes of comments, visibility or signatures alone.

## Less strict

| Test | Change | Repair |
|---|---|---|
| `.ci/run` | Below 16 cores it [omits](../design/ci-on-eight-cores.md) the audit, every reproduction and the large model checks, and succeeds. Several fixes of 0.5 have no other test. | Run them on the final commit on a larger machine, and keep the scripts of those fixes in the short run. |
| The simulator's `terminate_blocked_components` | It terminates a component that reports a wait for a message's target, without consulting the model, and one that reports its quota whenever the run has any quota. So it hides a wait that fails to end. | Require an unsettled target in the model. Raise the quota, and require progress. |
| The simulator's check of lost shards, in `data_loss.rs` | A shard may stop without a lost commit, as [the fix](relayed-effect-outlives-recovery.md) needs. But any shard that its own status names will do, if that has lost a commit. | Also require that both were forced together, and that a third shard is a witness. |
| Settlement's two `trade_is_atomic_..._traps_at_any_step` | The quota was their source of traps, and now makes events wait. They no longer require a trap in any escrow. | Add another source of traps. |

## Repaired

Another model made these repairs and ran each test. The restored checks found no new bug. None was run against a kernel with a deliberate fault.

| Test | Change | What was done |
|---|---|---|
| `known/proof_stops_timer_of_join` | **Workload.** It required the deadline to run unaided, and now runs `resume --skip` first. [That hang](proof-stops-timer-of-join.md) is back, as the price of [dropping no message](slow-join-refuses-message.md). | `--silent-bank --no-skip` is the old workload, as an expected failure with a known issue. |
| `known/advancing_chains_withhold_proof` | **Workload.** `terminate` replaces the exit, whose proof [now waits](leg-to-unresolved-promise.md) for as long as the broker extends its chains. | `--exit` is the old workload, as an expected failure with a known issue. |
| `known/failover_reorders_long_chain` | **Timeout,** from 20 to 60 s, without a recorded reason. It is stricter otherwise: no message may become a dead letter. | It is 20 s again. The whole script took 14 s on a loaded machine. |
| `key_runs_exactly_once_under_random_sessions_failovers_and_deployments` | Deleted. It required every *sent* key to run. Its replacement, `keys_behave_as_one_map_...`, adds moves and quotas but requires only *acknowledged* keys, so a false `conflict` or a lasting `Overloaded` for a new key passes. | In each round without a full quota, every sent key must be acknowledged, and so run. |
| `random_order`'s `drain_program` | It terminated a component that reported a wait for a message's target, without consulting the history. The oracle still requires the messages whose promises were decided before the exit. | Each waiting component must have exited with an undelivered message to a promise that is undecided in the history. A monitor is decided by its component's exit, unless that waits too. The history does not show who holds an unused resolver, so such a promise always counts as undecided. |
| `calls_follow_a_chain_in_order_and_fail_only_in_a_cycle` | **Workload.** The chain grows from 50 to 150, but the cycle through its first promise is gone. No cycle is longer than 64, which is one step of the new detection. | It has the cycle of all 150 promises. That case audits the state, and does not require that the ring is freed. |
| `known/costly_error_suspends_watcher` | Now an expected failure, with a marked handler, which 0.4 suspended too. No script has the unmarked handler, which passed. | `--unmarked` is the old case, and passes. |
| `state/arguments_suspend_large_state` | The entry point is marked, which is stricter. The final call, which showed that the component still serves, is gone. | A final call with a small argument must succeed. |
| `state/fitting_arguments_suspend_component` | The entry point is marked. It no longer checks whether fuel or memory ran out, so both cases could meet the same limit. | Each case asserts its cause. |
| `known/invalid_arguments_suspend_component --sdk-0.2` | Its module no longer compiled, because the SDK of 0.2 lacks `#[object(must_complete)]`. The review missed this. | The old module is built without the mark, and the rebuilt one with it. |

## As strict, or justified

| Test | Change | Verdict |
|---|---|---|
| `connectors/promise_chain_limit` | Deleted | It asserted the dropped message. Kernel tests and `failover_reorders_long_chain` have longer chains. |
| `connectors/fetch_gets_outcome_of_reused_key` | Sends `Vatwork-First-Attempt` | A key's reuse now needs it. Same assertions. |
| `connectors/random_key_expiry` | The same | The same. Requests without it have only directed tests. |
| `history/trade_history` | No exemption after 10 s | Stricter. |
| `known/costly_arguments_suspend_component` | Marked, and needs `invalid_arguments` | Stricter. |
| `known/invalid_arguments_suspend_component` | The same | Stricter. |
| `known/costly_result_suspends_watcher` | Marked, and the handler must run | Stricter. |
| `known/quota_drops_outcomes` | Permits no rollback | Stricter. |
| `known/termination_cancels_one_leg` | Asserts the wait, and then terminates | It asserted that an exit cancels a leg. |
| `scripts/build-previous-releases` | **Timing:** no LTO, and `opt-level=1` | The earlier releases are slower than the released binaries. No limit has changed. |
| `scripts/record-fixtures`, `scripts/reproduce`, `.ci/full`, `run_audit` | Add release 0.4 | Stricter. |
| `released_stores_continue_whole_and_lock_out_the_released_build` | Omits the refused handshake for version 4 | That release may connect. Versions 1 to 3 are unchanged. |
| `released_archive_is_recounted_and_restored_whole` | Omits "holds no tokens" for version 4 | That archive has tokens. |
| `only_one_of_two_directories_releases_events` | Needs `--take-over` | It asserted the silent takeover. |
| `stalled_primary_releases_nothing_after_another_directory_has_replaced_it` | The same | The same. |
| `applications_keep_their_tokens_and_keys_on_a_successor` | Node 10,001 instead of 2 | As strict. |
| `storage_quota_stops_components_that_multiply_messages_between_shards` | The queues empty only after both terminations | It asserted the dead letters. Same quota. |
| `idle_client_does_not_report_the_end_before_it_has_read_a_new_shard` | Needs the event at once | Stricter. |
| The fake cluster of `client/src/streams/tests.rs` | Lists shards, and resumes after the last event of the position's epoch | As strict. |
| The controller's fixture | Uses a node's key after a growth | It used a revoked token. |
| `a_client_token_can_only_resolve_names` | Creates its token | As strict. |
| Three tests of `clock_offsets.rs` | Deleted | So is their code. |
| `response_is_held_only_within_the_window_...` | Now `..._between_hold_and_resume`; holds 400 ms instead of 100 | As strict for [the new protocol](../design/cuts-without-clocks.md), which needs a further request. |
| `cut_lacks_an_effect_whose_cause_a_client_has_carried` | Now `cut_fails_if_a_client_can_carry_a_cause_...`, with four delays | Stricter. |
| `shard_captures_before_it_accepts_a_marked_frame_or_refuses_the_cut` | New steps | It no longer confirms the sender's capture if the receiver refuses. That cut fails anyway. |
| `leader_refuses_a_window_that_has_begun_...` | Refuses every window | Windows are gone. |
| `leader_that_is_isolated_before_its_window_confirms_no_capture` | Isolated during its hold | As strict. |
| `overlapping_cuts_do_not_extend_the_hold_of_a_response` | New steps | The same 520 ms. |
| `token_that_repeats_captures_delays_few_calls_and_no_other_backup` | New steps | The same bounds. |
| `cut_with_the_longest_hold_succeeds_...` | **Timing:** 497 ms instead of 500 | The steps' transit now counts toward the hold. |
| `operator_whose_cuts_hold_for_long_does_not_wait_for_the_next` | The same | The same. |
| `backup_token_takes_a_cut_every_2_s_...` | New steps, and a bound for each cut | As strict. |
| `cuts_that_were_scheduled_without_a_debt_...` | New steps | The same count. |
| `backup_token_that_waits_as_told_...` | **Timing:** 99 ms instead of 100 | As before, it holds a response for 99 ms. |
| `no_call_runs_after_an_unread_refusal_...` | Shares its body with a keyed test | Same seeds and draws. The new exemption needs a key. |
| `closing_frees_the_keys_of_a_session_that_nobody_can_open_again` | Replaced | It asserted the lost outcome. |
| `new_sessionless_command_in_a_former_host_...` | Expects `Moved` after a termination | The rejection there let the key run on a successor. |
| `settle_large_calls` | Expects `UncheckedKey` | It asserted a definite refusal without a lookup. |
| `pending_calls_cannot_settle_far_past_the_quota_on_the_small_disk_of_a_minority` | Deleted | Its **limit** of 3 quotas rested on rolling back saved calls. `every_committed_call_...` still bounds a minority's disk. |
| `saved_call_with_a_large_result_above_the_quota_is_rolled_back_...` | Replaced, without its **limit** of 2 quotas | It asserted the rollback. |
| `every_committed_call_can_be_fetched_and_its_outcomes_fill_no_disk` | Permits no rejection | Stricter. |
| `dead_letters_count_after_their_session_has_closed_...` | Three shards, and moves | Stricter. |
| `keys_at_the_target_count_toward_their_clients_quota_...` | The refusal precedes the acknowledgement | Stricter. |
| `notification_behind_a_join_holds_no_message_or_timer_...` | The timer follows the result; **30 s** instead of 8 | It asserted that a timeout passes a payment. |
| `message_that_waits_for_a_join_is_refused_...` | Delivered, after **60 s** instead of 11 | It asserted the dropped message. |
| `timeouts_of_many_messages_that_wait_for_a_join_run_together` | Deleted | So is the timeout. Two tests of skipping replace it. |
| `random_faults` | **Workload:** skips the events behind an incomplete join before its final checks | It does what the timeout did. |
| `random_order`'s oracle | A new rule, and two narrower exemptions | Stricter. Its seeds are unchanged. |
| `reference_trees`' conversion | To the current version | As strict. |
| `assert_runaway_stops` | Expects a wait | It asserted the trap. The same bound on storage. |
| `result_that_its_handler_stores_counts_once` | The same | It asserted the dead letter. |
| `events_of_one_batch_take_three_writes_and_no_frame` | **Limit:** four writes | [A recorded cost](uncommitted-result-answers-key.md). |
| `names_are_limited_for_each_module_and_shard_...` | **Limit:** a moved module gets 1,024 names instead of 64, in a test of its own | It asserted that a move makes appends trap. |
| `is_halted`, in the tests of canaries | The last check is `Expired` | As the driver does. Same seed and bounds, which two good versions now meet exactly. |
| The simulator's cuts | **Timing:** delays of up to 300 ms for each step replace windows | As strict, and holds can now expire. |
| The simulator's model | No refusal behind a join, the quota traps only a client's call, and a narrower exemption for cycles | Stricter. It still permits an exit to cancel a message. |
| The simulator's check of rollouts | An exhausted stage must soak | It permitted the skipped soak. |
| `upgrade_warns_of_each_removed_mark` | One more method | As strict. |

## Arguments that no fix is possible

| Claim | Verdict |
|---|---|
| [A revoked token that reaches only a block image](old-sole-voter.md) | The two histories are indeed alike to the node. But that rules out only a fix that keeps unattended restarts. Requiring `cluster vouch` at each start of a sole voter would end the loss, at a cost in availability. The entry now says so, and the script's `--old-token` case is an expected failure. |
| [No fix of relayed effects can be exact](relayed-effect-outlives-recovery.md) | **Unsound as stated.** It holds for the rows that are stored now. The entry's own table has an exact option, positions in each segment, which was rejected for its cost. The rule that was built errs on the safe side, and so can discard a shard that lost nothing. The entry now says so. |
| [A deleted or older position file cannot be detected](double-damage-erases-commit.md) | Sound for an older one. **Unsound for a deleted one:** since format 4, every log with entries has the file, so no earlier disk lacks it. `check_synced_position` accepts its absence. It could require the end marker, as for an invalid file, unless the store is being converted. No test or known issue has this case. |
| [An HTTP repeat after its key's removal](http-repeat-outlasts-retention.md) | Sound while keys expire and the header is optional. |
| [A follower that is added after the last flush](proof-flush-outlasts-suspension.md) | Sound. |
| [A join, a sender's order and a timer form a cycle](slow-join-refuses-message.md) | Sound. |
| [An exit cannot both deliver every leg and always issue its proof](leg-to-unresolved-promise.md) | Sound. |
| [No conversion can create the keys of 0.3](repeated-upgrade-acts-again.md#left-open) | Sound for closed sessions. For open ones it names a fix and its cost. |
| [A valid value that overflows looks like the author's bug](../design/decoding-budget.md) | Sound. |
| [Nested updates cannot be merged](nested-map-update.md) | Sound. |
| [Few calls](low-call-rate-passes-canaries.md), [a shared tag](release-token-shares-tag.md), [a costly error](costly-error-suspends.md), [promises that 0.4 has moved](move-forgets-resolution.md) | These argue from cost, and show no impossibility. The two remaining cases of the last have no test or known issue. |

## Changed after that review

The model that integrated the fixes changed these when they failed.

| Test | Change | Why |
|---|---|---|
| `a_shard_that_lost_an_exchange_with_another_does_not_serve`, `replacing_a_stale_shard_keeps_the_data_of_the_others` | Shards that were forced with the conflicting one no longer serve, and are replaced too | The recorded cost of [the fix](relayed-effect-outlives-recovery.md). |
| `founder_that_has_run_alone_on_old_files_...` | The fork gets requests with its own token | It had accepted a token that it did not know. |
| `damage_tables` | A node that does not answer no longer counts as restarted | On a loaded machine the test stopped damaging tables before the node had noticed. The cause is inferred from the code. |
| The admission simulation | Requests have no submission time | The client's real clock was five days behind the simulated one. |
| `connectors/refused_keyed_call_runs_later` | An operator frees the quota | A client's `close` now keeps keyed outcomes. |
| `known/outcomes_fill_small_disk` | The calls may also wait for disk space | Only rolling back saved calls let 400 MB of outcomes finish on 256 MiB. No node may exit, as before. |
| The audit's `combined-loss` | The backup must refuse its directory, and continues in a new one | It asserted that a backup follows a recovery back in time. |
