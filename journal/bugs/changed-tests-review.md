# Review of changed tests

**Reviewed by** a model that wrote none of these changes.

| Change | Verdict | Now |
|---|---|---|
| `connectors/random_client_history` accepts `no_stored_result` after 0.65 s instead of 1.3 s | Too loose. The node's wait for a deadline did count twice, but only with a key, and only if the deadline was not cached, which gives 0.85 s. It also timed an operation instead of an attempt. | 1.3 s again, since that wait [no longer refuses a new key](outage-refuses-keyed-call.md): from the start of the attempt, or once the key may have expired |
| `known/random_promise_chains` pauses nodes in 4 of 12 rounds | Accepted. It keeps eight rounds of `SIGKILL` and every assertion, and adds the recount's exit code. | Its faults and delays come from `--seed` too |
| `replication/retained_log_fills_disk` became `fail` | Right, because the failure was real and the script is unchanged. But it was the only test of the limit on the retained log, which could then have been removed unnoticed. | `log_is_retained_for_a_stopped_follower_only_while_the_disk_has_space` must pass, and fails without the limit |

## Tests that had not been seen to fail

Each fix was disabled alone, and its test was run.

| Disabled | Test | Result |
|---|---|---|
| Refusing a moved and renamed field; checking watchers and stored promises for it | `promised_field_cannot_move_to_another_struct_under_a_new_name` | Fails for each |
| Decay of the send window | `calls_do_not_wait_on_slow_links_after_an_upload_of_any_size_on_fast_links` | Fails |
| Excluding the return path from that window's delay | The same | **Passes.** The new `queue_on_the_return_path_does_not_shrink_the_limit` fails. |
| Resetting routes when a capture's holder fails | `resumed_cut_outlasts_the_leadership_and_the_replica_but_not_the_process` | **Passes.** The new `read_that_was_forwarded_to_a_holder_is_answered_after_its_crash` fails. |
| Asking a promise's shard before a receipt | `send_to_an_unwatched_promise_waits_for_its_target_only_if_it_has_one` | Fails |
| A dead letter for a send with a receipt | `send_with_a_receipt_to_a_lost_shard_becomes_a_dead_letter` | Fails |
| The check of a leader's map version | `a_shard_confirms_a_map_version_only_once_its_leader_has_it` | Fails |
| Refusing a delayed open | `delayed_open_does_not_continue_a_session_that_an_operator_has_closed` | Fails |
| Remembering an expiry for an hour | `expiry_is_remembered_for_a_later_raise_of_the_retention_until_the_session_closes` | Fails |
| Expiry of overrides | `expired_overrides_are_refused` | Fails |
| Refusing a copy of a vouch | `delayed_copy_of_a_vouch_is_refused_and_a_new_vouch_is_not` | Fails |
| Refusing an outdated forced recovery | `delayed_copy_of_a_forced_recovery_is_refused` | Fails |
| Keeping a lost revocation | `revocation_that_a_forced_control_group_has_lost_is_repeated_by_any_node_that_has_it` | Fails |

The other Rust tests of that period were not run this way. Their commits also have reproductions on real processes.
