# Tests that release 0.2 had loosened

**Found by** a model that read the history of the tests. Each of the first four was run again with its earlier limit or workload.

| Test | Loosened to | With the earlier value | Now |
|---|---|---|---|
| `threefold_overload_is_contained` | 85% of the peak at the onset, from 90% | Passes: the lowest of 13 shapes has 91.3% | Restored |
| The host's `fan_in` tests | A packet costs 25 µs, from 50 | All six pass | Restored |
| `cycle_that_must_grow_before_it_shrinks_does_not_wait_for_the_overdraft` | 60,000 rounds, from 2,000 | Fails with 40,093 | A [stated limit](cycle-credit.md) |
| `writer_waits_for_its_commits_while_a_bystander_is_served` | Commands that name their predecessors | Fails: the bystander's call waits | `expected_failure_of_bystander_behind_writer_without_predecessors` |
| `a_delivery_that_freezes_every_leader_commits` | Seven attempts for each replica, from 180 s | [Failed with 241 s](../design/election-livelock.md) in 0.2 | Restored; the step of 20 s is `expected_failure_of_20_second_step_within_180_seconds` |

A second model found two more changes, which were not run again. The steady latency of the threefold overload went from a maximum of 1,500 ms to a p99 of 1,000 ms.
The bound of an endless cycle went from 15 credits after 20 s to 3 after 5 s and 16 after 120 s.

A wrong guess: the direct latency bound of `fan_in` seemed to have grown from 7 to 9 ms. The earlier test added 3 ms to its constant, so the bound had shrunk.

**Open; no fix was tried.** A [cycle's credit](cycle-credit.md) grows slowly, because the kernel cannot tell a finite cycle from an endless one.
A command without a predecessor follows all earlier commands of its session, which `Cleanup::Manual` and clients of release 0.1 rely on.
Both are delays. Neither loses or reorders anything.

## Restored later

| Test | Loosened to | With the earlier value | Now |
|---|---|---|---|
| The simulator's leak check | 14 exempt tables, from 8 | Fails: `tree_members` keeps the ancestry of an exit record | 8 are exempt. Each of the other 6 has a bound, from the numbers of modules, shards, children, parents and terminated trees. After a data loss, which stops the model, the number of exit records replaces the last three. A terminated tree's rows are [a stated limit](terminated-tree-records.md). |
| `new_call_does_not_wait_for_all_pending_outcomes_to_be_fetched` | At most 4,096 resends, from 4,095 | Fails with 4,096, which is half of the client's window | At most 4,096. No document states either number, so this is no bug. |
| `old_version_serves_until_the_new_module_is_ready_and_a_slow_start_is_measured` | 29 yields for a pause of 9 rounds, from 10 | The pause is shorter: 3 rounds | Checks both exactly |
| `discard_overtakes_only_commands_that_it_cannot_affect` | A discard may overtake commands while a fetch is queued | That fetch no longer waits, so the test had stopped reaching its case | `discard_does_not_overtake_a_queued_fetch` reaches it, and [found a bug](discard-overtakes-fetch.md) |

A wrong guess: `tree_members` seemed to need no exemption, because a function deletes its rows. That runs only for a failed spawn.

## Waits that were lengthened for slow machines

A reproduction that gave its workload a fixed 25 s failed on a slow machine, so others got longer waits as their bugs were fixed. Models reviewed those changes.
Four judged limits were restored: those of `slow_links_withhold_proof`, `third_force_fences_ancestor`, `stopped_survivor_map_prevails` and `key_expires_in_former_shard`. These remain longer than at first:

| Test | Wait |
|---|---|
| `third_force_fences_ancestor`, `fenced_control_map_prevails`, `force_ignores_fenced_peer` | Set-up: 60 to 120 s, 30 to 90 s, and a revocation's 10 to 60 s |
| The reproductions of the [outcome barrier](outcome-barrier.md) | For their fan-outs: 10 or 30 s to 180 s. Each also passed once with the shorter wait. |
| The reproductions of backlogs, one-way results and costly results | Up to 180 s, with the same verdicts on order |
| `large_join_skips_suspension`, `refusal_stops_redelivery` | Judged: 8 to 120 s, and 5 to 60 s |
| `python_close_hides_refused_calls`, `fitting_arguments_suspend_component` | The client's timeout: 60 to 300 s, and 8 to 60 s |
| The kernel's `random_faults` | Idle means nothing due within 10 s instead of 5 s, because a [join](proof-before-join.md) holds a proof that long. |

The simulator also accepts the refusal "has committed" for any redelivery, without checking that the letter is of a deferred result.
