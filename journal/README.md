<!-- Generated by scripts/generate-lists. -->
# Journal

An entry in `design/` records one decision or investigation: the problem, the options with their numbers, and what
failed. An entry in `bugs/` says how one bug showed, its cause, its fix and its test. Each describes the commit that it
names. [Performance](../docs/performance.md) has the current figures, and [known issues](../docs/known-issues.md) the
open bugs.

## Design

- [Adaptive batching of log entries](design/adaptive-batching.md)
- [One admission rule, and sessions that order by target](design/admission.md)
- [jemalloc for the whole process](design/allocator.md)
- [Who can write the audit log](design/audit-log.md)
- [Independent audit](design/audit.md)
- [Automatic placement](design/automatic-placement.md)
- [Backpressure from inner components](design/backpressure.md)
- [Backup and restore](design/backup.md)
- [The baseline](design/baseline.md)
- [Switching a cluster to the next release](design/binary-switch.md)
- [The body codec: cbor4ii's items under our own serde adapter](design/body-codec.md)
- [Bounded entries and packets](design/bounded-entries.md)
- [Scans over deleted rows](design/bounded-scans.md)
- [The build states what the kernel used to infer](design/build-checks.md)
- [One budget for the row caches](design/cache-budget.md)
- [Judging canaries by their methods](design/canary-analysis.md)
- [No call runs after an unread refusal](design/chains-of-calls.md)
- [The change feed of a continuous backup](design/change-feed.md)
- [The changes of 0.3, and what each cost](design/changes-of-0.3.md)
- [CI on eight cores](design/ci-on-eight-cores.md)
- [Coalescing a client's frames](design/client-coalescing.md)
- [How the client resends and cleans up](design/client-resending.md)
- [Review of the code's structure](design/code-structure.md)
- [Moving a component's rows](design/component-images.md)
- [Separating a component's identity from its location](design/component-location.md)
- [Listings and rollouts without exit records](design/component-search.md)
- [What a connection can make a node hold](design/connection-budgets.md)
- [The directory of a continuous backup](design/continuous-backup.md)
- [Five voters for the control group](design/control-voters.md)
- [The cost of a keyed HTTP call](design/cost-of-a-key.md)
- [The kernel's cost of a trade](design/cost-of-a-trade.md)
- [The cost of flushes and reference trees at 80 shards](design/cost-of-flushes.md)
- [What the safety changes of 0.2 cost](design/cost-of-safety.md)
- [Cost of the fixes of 0.5](design/cost-of-the-fixes-of-0.5.md)
- [Costly requests of tokens that can change nothing](design/costly-requests.md)
- [Cuts without clocks](design/cuts-without-clocks.md)
- [Dashboard and call latency](design/dashboard.md)
- [One decision for several escrows](design/decisions.md)
- [Decoding has its own budget](design/decoding-budget.md)
- [Faults and membership changes on real machines](design/degraded-machines.md)
- [The cost of a delivery, and a profile-guided build](design/delivery-cost.md)
- [Quotas that fit the disk](design/disk-limits.md)
- [A delivery that deposes every leader](design/election-livelock.md)
- [Admission follows a call's trace](design/entry-points.md)
- [Which thread runs the event loop](design/event-loop-sharing.md)
- [Exit records are collected, and two bits remain](design/exit-records.md)
- [Where the time of a failover goes](design/failover-time.md)
- [False channel items](design/false-channel-items.md)
- [A hub's packets, and bulk data on a link](design/fan-in.md)
- [The kernel keeps no field in place](design/fields-in-place.md)
- [Flows and credit](design/flows.md)
- [Following a component that moves](design/following-moves.md)
- [Forced recovery is decided once](design/forced-recovery.md)
- [Format version 3 needs a stop of all nodes](design/format-version-3.md)
- [Format versions, migration and the cluster version](design/format-versions.md)
- [Rejections that pass through tail calls and followers](design/forwarded-rejections.md)
- [Losses beyond a group's tolerance](design/founding.md)
- [Fuzzing](design/fuzzing.md)
- [Resetting guest memory between deliveries](design/guest-memory-reset.md)
- [The guest allocator and code size](design/guest-memory.md)
- [Alternating runs of the hub upgrade](design/headline-runs.md)
- [Ten times the state and the load](design/headroom.md)
- [Checking tens of millions of calls](design/history-checker.md)
- [A host's failure is never a guest's outcome](design/host-failures.md)
- [The two busiest nodes at ten times the load](design/hot-nodes.md)
- [Mapping stateless HTTP requests onto sessions](design/http-api.md)
- [Keys that outlast their session](design/idempotency-keys.md)
- [Admitting requests as fast as they are delivered](design/ingress-queue.md)
- [The pool of idle instances](design/instance-pool.md)
- [What each interface costs](design/interface-costs.md)
- [The isolation mechanisms on 80 machines](design/isolation-runs.md)
- [Isolation in the simulator](design/isolation-simulation.md)
- [Reference counts, and how the kernel is checked](design/kernel-reference-counts.md)
- [Kernel state: one write-back cache, and commits only on demand](design/kernel-storage.md)
- [Idempotency keys at their target](design/keys-at-their-target.md)
- [Keys in transit](design/keys-in-transit.md)
- [Large arguments](design/large-payloads.md)
- [Which voter leads](design/leader-choice.md)
- [Release tokens, expiry, and the audit of operators' calls](design/least-authority.md)
- [The lifecycle workload](design/lifecycle-workload.md)
- [Inputs that cost far more than their size](design/limits.md)
- [Liveness and routing](design/liveness-and-routing.md)
- [The load generator](design/load-generator.md)
- [Refusing the excess](design/load-shedding.md)
- [Local clusters and process fault tests](design/local-clusters.md)
- [A lifecycle run of 3.4 million trades](design/long-lifecycle-run.md)
- [Replacing a lost shard](design/lost-shards.md)
- [A shard keeps the modules of its latest exits](design/module-retention.md)
- [Outcomes move with their component](design/moved-outcomes.md)
- [Moves under faults](design/moves-under-faults.md)
- [Moving a live component: holds and routes](design/moves.md)
- [Only marked entry points suspend](design/must-complete.md)
- [Verifying which node answers](design/node-identity.md)
- [A node's memory](design/node-memory.md)
- [Review of the node, the clients and the benchmarks](design/node-review.md)
- [Threads, sockets and memory of a node](design/node-threads.md)
- [Old modules are refused, and their data opens whole](design/old-modules.md)
- [Certificates, tokens and the service unit](design/operator-tools.md)
- [An oracle for the order of proofs and timers](design/order-oracle.md)
- [Limiting outcomes before their commit](design/outcomes-before-commit.md)
- [A pause after a delivery that exceeds its write window](design/overdraft-pause.md)
- [Each message names its payer](design/payers.md)
- [Performance of releases 0.1 to 0.3](design/performance-up-to-0.3.md)
- [Placement and distribution of the cluster map](design/placement-and-map-distribution.md)
- [Placement converges with one move for each component](design/placement-convergence.md)
- [Automatic placement stays on](design/placement-stays-on.md)
- [Planted bugs](design/planted-bugs.md)
- [Independent check of release 0.4's promises](design/promise-check-0.4.md)
- [Cycles of promises](design/promise-cycles.md)
- [Ordering termination proofs by flushes](design/proof-flushes.md)
- [What delays a call during a storm at 80 shards](design/quiet-upgrades.md)
- [Driving raft-rs without ticks](design/raft-without-ticks.md)
- [Checking upgrades against the layouts of live records](design/record-layouts.md)
- [Recounting in bounded memory](design/recount.md)
- [Recovering from a rolled-back or empty disk](design/recovery-rule.md)
- [Reference trees and the flush of senders](design/reference-trees.md)
- [Stored pages of rejections, receipts, and yielding to an overloaded foreground](design/rejection-receipts.md)
- [A storm after moves: relayed pages and bursts](design/relayed-rejections.md)
- [The proof of release 0.4 on separate machines](design/release-proof-0.4.md)
- [A command states its end state](design/repeated-commands.md)
- [Memory over repeated runs](design/repeated-runs.md)
- [Growing from one node, and removed nodes](design/replica-count.md)
- [Creating, replacing and removing replicas](design/replica-membership.md)
- [Moving replicas without stalls](design/replica-moves.md)
- [Side by side with Restate](design/restate-comparison.md)
- [Detecting a restore](design/restore-generation.md)
- [Retry storms: pacing, a background class, back-off and quotas](design/retry-storm.md)
- [RocksDB as the log and the state store](design/rocksdb-stores.md)
- [Stalls in a rolling restart](design/rolling-restarts.md)
- [Rollouts: stored by the control group, driven beside its leader](design/rollouts.md)
- [The roofline of one message](design/roofline.md)
- [Halving the hub's cost for one waiter](design/row-pipeline.md)
- [Scaling to 80 machines and 360 nodes](design/scaling-out.md)
- [Scheduled cuts](design/scheduled-cuts.md)
- [One scheduler](design/scheduler.md)
- [Scrubbing, and repairing only what is damaged](design/scrub-and-repair.md)
- [The shape of the SDK and the testkit](design/sdk-design.md)
- [How a new project gets the SDK](design/sdk-distribution.md)
- [A log of preallocated, overwritten segments](design/segmented-log.md)
- [A resolver that a component sends to itself loses its durability](design/self-sent-resolver.md)
- [Order and names for HTTP requests](design/sequential-requests.md)
- [Fencing a session's previous process](design/session-fencing.md)
- [Calls through the session's shard, or straight to the target's](design/session-placement.md)
- [Quotas for sessions](design/session-quotas.md)
- [What the settlement workload consists of, and how it is checked](design/settlement-workload.md)
- [Compiling a module once](design/shared-compilation.md)
- [Shared values and bulk data](design/shared-values.md)
- [Shortening CI without dropping a test](design/short-ci.md)
- [Simulating whole clusters](design/simulation.md)
- [Several sites](design/sites.md)
- [Reading state, and skipping a poison event](design/skipping.md)
- [The receiver admits a snapshot, and the planner learns from refusals](design/snapshot-admission.md)
- [Lazy appends to the third replica](design/spare-voters.md)
- [Where a spawn without a hint runs](design/spawn-placement.md)
- [Spawn trees](design/spawn-trees.md)
- [Review of the speed changes and of changed fault tests](design/speed-change-review.md)
- [The stalls and the tail on 80 machines](design/stability-on-80-machines.md)
- [Detecting a shard that makes no progress](design/stall-detection.md)
- [Telling a stall from an overload](design/stalls-and-overloads.md)
- [Standby connections](design/standby-connections.md)
- [Bounding an upgrade's `start`](design/start-budget.md)
- [Leaders on starved machines](design/starved-leaders.md)
- [Fault tests timed out until a starved node led again](design/starved-node-in-fault-tests.md)
- [Testing that upgrades keep values: generated source against a model](design/state-tests.md)
- [A write buffer in front of the state store](design/state-write-buffer.md)
- [A hard storage quota](design/storage-quota.md)
- [Batching a retry storm, and pacing it with one window](design/storm-batching.md)
- [A profile of the hub during its retry storm](design/storm-profile.md)
- [Consumers of streams: cursors, pages and grants](design/stream-cursors.md)
- [Streams are stored in the home shard, and positions name a leader's epoch](design/streams.md)
- [Strict arguments: the decoder refuses what the type would lose](design/strict-arguments.md)
- [Ending an incarnation: lifetimes in names, and a sweeper that only reads](design/sweeper.md)
- [Pacing the log's syncs](design/sync-pacing.md)
- [One share for moves and flushes](design/system-share.md)
- [Which components belong to a tag](design/tag-membership.md)
- [One run on 1,000 machines](design/thousand-machines.md)
- [1,000 shards and 1,000 nodes in release 0.4](design/thousand-nodes.md)
- [Timers behind earlier messages](design/timer-order.md)
- [Timers without a wall clock](design/timers.md)
- [Release 0.4 against 0.3, on 80 nodes of one machine](design/trading-day-runs.md)
- [Other traffic shapes, and why a busy hub collapses](design/traffic-shapes.md)
- [Upgrading to and from modules that declare no layouts](design/undeclared-layouts.md)
- [Unknown fields: carried in the value, or kept in place](design/unknown-fields.md)
- [Reporting unknown outcomes](design/unknown-outcomes.md)
- [Unordered timers have their own lane](design/unordered-timers.md)
- [A restart hid a dead letter from the alert](design/unreported-dead-letters.md)
- [Tail latency during the hub upgrade](design/upgrade-tail-latency.md)
- [What a hop between shards waits for](design/what-a-hop-waits-for.md)
- [Where the time goes on 80 machines](design/where-the-time-goes.md)
- [One measure of load](design/worker-load.md)

## Bugs

- [Each abandoned HTTP call left a session](bugs/abandoned-calls-leak-sessions.md)
- [Disconnected HTTP watches stayed pending](bugs/abandoned-http-watches.md)
- [A failover of a move's source left a row in the destination](bugs/accepted-offer-outlasts-failover.md)
- [The back-off of one second added up to minutes](bugs/accumulating-backoff.md)
- [An acknowledged keyed call was refused, and a waiting repeat ran again](bugs/acknowledged-key-is-refused.md)
- [Lost nodes kept acknowledging after one node was added](bugs/added-node-hides-lease-quorum.md)
- [An adopted canary passed a release that it had not tested](bugs/adopted-canary-passes-release.md)
- [Advancing promise chains withheld a proof](bugs/advancing-chains-withhold-proof.md)
- [Three encodings that were read as something else](bugs/ambiguous-encodings.md)
- [One argument suspended a component through a marked method](bugs/argument-suspends-marked-method.md)
- [Arguments suspended a component whose state needs over half of the memory](bugs/arguments-suspend-large-state.md)
- [The audit's HTTP client reported its own lag as a hang of the cluster](bugs/audit-client-retry-collapse.md)
- [No warning before the authority's certificate expired](bugs/authority-expiry.md)
- [A proof overtook errors whose back-off began under release 0.2](bugs/backoff-of-release-0-2.md)
- [A back-off made every upgrade with a proof fail](bugs/backoff-refuses-upgrade.md)
- [A restart or a step of the clock deleted a backup's retained cuts](bugs/backup-deletes-retained-cuts.md)
- [A backup times out while a shard is cut off from the control group](bugs/backup-during-partition.md)
- [A continuous backup followed a forced recovery back in time](bugs/backup-follows-forced-recovery.md)
- [A backup of a diverged shard created money](bugs/backup-of-diverged-shard.md)
- [A backup of an unfinished restore succeeded](bugs/backup-of-unfinished-restore.md)
- [A backup lacked a rollout's abort](bugs/backup-omits-abort.md)
- [A backup had an effect without its cause](bugs/backup-outline.md)
- [A backup's slow read aborted the node](bugs/backup-read-aborts-node.md)
- [Simulated backups with a backup token made no progress](bugs/backup-token-simulation.md)
- [A channel that release 0.2 opened to an absent shard failed every backup](bugs/backup-with-absent-shard.md)
- [Timers and proofs waited for later, unrelated work](bugs/barrier-starvation.md)
- [A rollout starts a batch after its abort](bugs/batch-starts-after-abort.md)
- [A full pipe on standard error stopped upgrades](bugs/blocked-log-output.md)
- [`cluster recover` returned without recovering a shard](bugs/bootstrapping-founder-counts-as-intact.md)
- [Returning voters fence a follower of the history that fences them](bugs/both-histories-fenced.md)
- [`migrate` fails for one type under two boxed wrappers](bugs/boxed-default-blocks-migrate.md)
- [`vatwork call` hid its effect if its output failed](bugs/call-output-failure.md)
- [Calls hung far above a client's quota](bugs/calls-hang-far-above-quota.md)
- [An upgrade changed the meaning of messages and awaited results](bugs/changed-messages.md)
- [Tests that the fixes of 0.5 changed](bugs/changed-tests-of-0.5.md)
- [Review of changed tests](bugs/changed-tests-review.md)
- [A backlog of large messages reads as stalled](bugs/chunked-backlog.md)
- [Automatic cleanup broke a session with a key](bugs/cleanup-of-shared-sessions.md)
- [Clients lost the cluster, and libraries' defaults ended connections](bugs/client-and-gateway-defaults.md)
- [Every client endpoint in one failure domain](bugs/client-endpoints.md)
- [One client token could exhaust a node's memory](bugs/client-memory.md)
- [The client's quota rolled back saved calls](bugs/client-quota-rolls-back-calls.md)
- [A container default that began to read the time was refused](bugs/clock-container-default.md)
- [An added collection hid a default that reads the time](bugs/clock-default-behind-syscall.md)
- [A default that read the time changed on every read](bugs/clock-defaults.md)
- [A closed pipe makes the next rollback do nothing](bugs/closed-pipe-repeats-rollback.md)
- [A conflict named a closed session that had freed the outcome](bugs/closed-session-loses-keyed-outcome.md)
- [Closing a session deleted its idempotency keys](bugs/closed-session-lost-keys.md)
- [Closed HTTP sessions filled a client's session limit](bugs/closed-sessions-at-limit.md)
- [Two joining nodes waited 120 s for each other's machine code](bugs/code-request-cycle.md)
- [Concurrent moves time out over slow links](bugs/concurrent-moves-time-out.md)
- [A flag confirmed changed constant defaults](bugs/confirmed-constant-defaults.md)
- [A Rust client of release 0.2 read a key's conflict as a lost shard](bugs/conflict-reads-as-lost-shard.md)
- [The manual contradicted itself, or promised less than the requirements](bugs/contradictions-in-the-manual.md)
- [Converting an old backup exposes its rows](bugs/conversion-exposes-archive.md)
- [A costly error suspends its watcher](bugs/costly-error-suspends.md)
- [A callee's answer suspends its watcher](bugs/costly-result-suspends.md)
- [A credit cycle through a promise was not detected](bugs/credit-cycle-through-promise.md)
- [A backup's read got no answer when the capture's node died](bugs/cut-holder-loses-request.md)
- [A node that was cut off held HTTP calls without an answer](bugs/cut-off-node-holds-http.md)
- [Cycles crawled on the overdraft](bugs/cycle-credit.md)
- [The dashboard's search missed a component after an outage](bugs/dashboard-search-after-outage.md)
- [Dead letters lost their contents](bugs/dead-letter-contents.md)
- [A decision committed after its deadline](bugs/decision-commits-after-deadline.md)
- [A join that exceeds a limit during decoding skips the suspension](bugs/decoded-join-skips-suspension.md)
- [A default changed between the sampled times](bugs/default-changes-between-samples.md)
- [The defaults of an invalid running module were not compared](bugs/defaults-of-invalid-modules.md)
- [A delayed control request undid a later one](bugs/delayed-control-requests.md)
- [A proof overtook a result behind a delayed follower](bugs/delayed-follower.md)
- [A delayed `force-recover` forced a shard again](bugs/delayed-force-recover.md)
- [A delayed binding terminates the next deployment](bugs/delayed-name-binding.md)
- [A refused revocation takes effect later](bugs/delayed-refused-revocation.md)
- [A delayed request revived a finished deployment](bugs/delayed-reservation.md)
- [A delayed open continues a closed session](bugs/delayed-session-open.md)
- [A delayed copy of a refused `vouch` could take effect](bugs/delayed-vouch.md)
- [A fenced replica was deleted after the forced survivor had left](bugs/deleted-fenced-replica.md)
- [A `deploy` after `terminate` succeeded without creating a component](bugs/deploy-after-termination.md)
- [`deploy` was refused at a client's quota](bugs/deploy-at-client-quota.md)
- [A deployment made an interrupted restore impossible to finish](bugs/deploy-during-restore.md)
- [A deployment repeated a successful one](bugs/deploy-repeats-successful-run.md)
- [A `deploy` that was repeated until it succeeded ran `#[init]` twice](bugs/deploy-retry-loop.md)
- [A retry loop deployed twice after a timeout in the last request](bugs/deploy-timeout-while-finishing.md)
- [Adding two fields to a defaulted struct was refused](bugs/derived-default-refused.md)
- [A discard overtook a queued fetch](bugs/discard-overtakes-fetch.md)
- [A disconnect leaked the references in a keyed HTTP result](bugs/disconnected-keyed-call.md)
- [Damage to the log's end and to its position file lost a commit silently](bugs/double-damage-erases-commit.md)
- [`drain-shard` reported an empty shard that then received a component](bugs/drain-reports-empty-shard.md)
- [Dropping a `Reference` released a name that another process held](bugs/drop-after-release.md)
- [Automatic cleanup released a reference that a keyed result returned](bugs/drop-releases-keyed-result.md)
- [A Rust import returned a dead reference](bugs/drop-releases-unread-import.md)
- [Dropping a Rust client cancelled its unsaved calls](bugs/dropped-client-cancels-calls.md)
- [A dry run failed for a component that ended meanwhile](bugs/dry-run-fails-for-ended-component.md)
- [Sessions with an empty key were one session](bugs/empty-session-key.md)
- [`migrate` bound a subaccount's entry to the root](bugs/entry-bound-to-root.md)
- [Equal arguments under one key were a conflict](bugs/equal-arguments-conflict.md)
- [Damage that erased the end of a log lost a commit silently](bugs/erased-log-tail.md)
- [The settlement escrow looped on a lost contract](bugs/escrow-on-lost-contract.md)
- [A delivery cannot send to a resolved chain and exit](bugs/exit-after-resolved-chain.md)
- [A canary that exits reads as idle](bugs/exiting-canary-reads-as-idle.md)
- [Adding a field to a defaulted struct was refused](bugs/extended-defaults.md)
- [An extended large default was refused](bugs/extended-large-default-refused.md)
- [Three simulator seeds failed after the fixes to proofs and recovery](bugs/failing-simulator-seeds.md)
- [A failover disabled `--rollback-on-halt`](bugs/failover-disables-rollback-on-halt.md)
- [A leader change ends a timer's wait for a backlog](bugs/failover-ends-backlog-wait.md)
- [`token revoke` reported a revocation that never committed](bugs/false-own-revocation.md)
- [A fenced control group's map replaces the serving one's](bugs/fenced-control-map-prevails.md)
- [The next open of a key fenced Python's deferred discards](bugs/fenced-python-discards.md)
- [A fetch of a key overtook its call](bugs/fetch-overtakes-keyed-call.md)
- [Periodic fetches used up the budget for pending commands](bugs/fetches-exhaust-reply-budget.md)
- [A proof overtook a contract's final error](bugs/final-error-order.md)
- [A terminated sender's backlog holds unrelated proofs and senders](bugs/final-messages-block-proofs.md)
- [A terminated sender's backlog held all other senders](bugs/final-messages-block-senders.md)
- [A new group could begin without one of its voters, and then stop after one lost disk](bugs/first-election-count.md)
- [Arguments that just fit in memory suspend a component](bugs/fitting-arguments-suspend.md)
- [A proof overtakes a result that a relay follows after the termination's poll](bugs/follower-after-poll.md)
- [`force-recover` ignores a newer, fenced replica of the same history](bugs/force-ignores-fenced-peer.md)
- [A forced recovery overlooked a working leader](bugs/force-recover-beside-leader.md)
- [`force-recover` failed for a survivor of release 0.2](bugs/force-recover-of-release-0-2.md)
- [A forced recovery overlooked a restarted replica](bugs/force-recover-restarted-replica.md)
- [A forced control group omits every later forced recovery](bugs/forced-control-omits-recovery.md)
- [A forced recovery of the control group deleted a healthy shard](bugs/forced-control-recovery.md)
- [A forced survivor outside the placement sometimes did not serve](bugs/forced-leader-outside-placement.md)
- [A shard that needed replacement was healthy at each election](bugs/forced-shard-healthy-at-election.md)
- [Requests that waited under one key were answered 5 minutes late](bugs/forgotten-key-waiters.md)
- [A former host deleted the keys of the name's next component](bugs/former-host-deletes-inherited-keys.md)
- [A former shard blocked a stored repeat](bugs/former-shard-blocks-repeat.md)
- [A pipelined call can run after an earlier one was refused](bugs/gaps-after-a-refusal.md)
- [A component that kept dropping collections could not move](bugs/garbage-blocks-move.md)
- [Growth after a rollback blocked a fix](bugs/growth-after-rollback.md)
- [An HTTP call hung at the limit for pending commands](bugs/hang-at-reply-budget.md)
- [A held result is overtaken by its sender's proof](bugs/held-result-order.md)
- [An upgrade from a module of 0.1 changed values unseen](bugs/hidden-types.md)
- [An outage of its home turned off a moved sender's credit](bugs/home-outage-disables-credit.md)
- [A delayed HTTP repeat ran although its target still had the key](bugs/http-repeat-outlasts-retention.md)
- [Idle records changed their value in a third version](bugs/idle-records.md)
- [An open did not get the retention that it requested](bugs/ignored-retention.md)
- [A mistyped component ID broke all later backups](bugs/import-from-absent-shard.md)
- [A lagging map made a live component "not found"](bugs/import-with-a-lagging-map.md)
- [Waiting imports blocked a session in a healthy shard](bugs/imports-block-session.md)
- [`migrate` advised a rebuild that does not compile](bugs/impossible-rebuild-advice.md)
- [A repeated `deploy` ran `#[init]` twice](bugs/interrupted-deploy.md)
- [One invalid call suspended a component](bugs/invalid-arguments-suspend.md)
- [A pipeline of jobs withholds unrelated proofs](bugs/job-pipeline-withholds-proof.md)
- [An incomplete join stops its component's timers](bugs/join-stops-timers.md)
- [A proof in a join overtook a watched result](bugs/joined-proof-order.md)
- [A proof overtook a joined result](bugs/joined-result-order.md)
- [Loops that join two calls accumulate back-off](bugs/joined-retry-backoff.md)
- [Incomplete joins delay a failover](bugs/joins-delay-failover.md)
- [`cluster status --json` omitted expiring certificates](bugs/json-status-omits-expiry.md)
- [A repeated key ran on a name's next component](bugs/key-after-new-deployment.md)
- [A repeated keyed call was a conflict after a release](bugs/key-conflict-after-release.md)
- [A key expired in a former shard during its repeat](bugs/key-expires-in-former-shard.md)
- [A key that the command line repeats runs again](bugs/key-of-command-line.md)
- [A key that starts with U+0000 is deleted by `close`](bugs/key-with-leading-zero-byte.md)
- [Keyed calls left their sender's order](bugs/keyed-calls-out-of-order.md)
- [A keyed call waits for a predecessor that has no keys](bugs/keyless-predecessor.md)
- [A new token silently lacked its application's keys](bugs/keys-lost-with-a-new-token.md)
- [The keys of an HTTP session were unreachable after a rotation](bugs/keys-of-ended-http-sessions.md)
- [A large commit deposed one leader after another](bugs/large-commit-failovers.md)
- [A stall of 775 s in `large-commits` was the audit's own client](bugs/large-commits-stall.md)
- [Large commits stop the service clock](bugs/large-commits-stop-timers.md)
- [Large defaults disabled the check of all defaults](bugs/large-defaults.md)
- [A large join trapped without suspending its component](bugs/large-join-skips-suspension.md)
- [A parameter's large defaults blocked upgrades](bugs/large-parameter-defaults.md)
- [Large records blocked the rebuild of a 0.1 module](bugs/large-records-block-rebuild.md)
- [A late discard deleted the keys of a reopened session](bugs/late-discard-of-keys.md)
- [Refusals for a hot account started late](bugs/late-refusals-at-hot-account.md)
- [Late subscriptions withheld a proof](bugs/late-subscriptions-withhold-proof.md)
- [Timers ran up to 74 s late](bugs/late-timers.md)
- [Later results extend a join's timeout](bugs/later-results-extend-join-timeout.md)
- [One saturated node led every shard, beside idle ones](bugs/leaders-gather-on-one-node.md)
- [A leg that was sent under release 0.2 was cancelled after the upgrade](bugs/leg-sent-under-release-0-2.md)
- [Termination cancelled a leg to a call that was already answered](bugs/leg-to-answered-call.md)
- [Termination cancelled a leg whose promise's outcome was still propagating](bugs/leg-to-delayed-answer.md)
- [Termination cancelled a leg to a chain of resolved promises](bugs/leg-to-resolved-chain.md)
- [Termination cancels a leg to a promise that is already resolved](bugs/leg-to-resolved-promise.md)
- [Termination cancels a leg that waits for a promise](bugs/leg-to-unresolved-promise.md)
- [`list --problems` omitted dead letters](bugs/listed-dead-letters.md)
- [A `$ref` in start arguments passed another object](bugs/local-name-in-start-arguments.md)
- [A restarted node found its log locked](bugs/log-lock-at-restart.md)
- [A message through 66 promises became a dead letter](bugs/long-chain-drops-message.md)
- [A failover reorders messages in a long promise chain](bugs/long-chain-failover-order.md)
- [A long promise chain holds unrelated timers](bugs/long-chain-holds-timers.md)
- [Tests that release 0.2 had loosened](bugs/loosened-tests.md)
- [A forced control group made a revoked token valid again](bugs/lost-revocation.md)
- [A lost shard denied a keyed call that had run](bugs/lost-shard-denies-keyed-call.md)
- [Four times the errors passed at a low call rate](bugs/low-call-rate-passes-canaries.md)
- [Members move into a hub's shard and stall it](bugs/members-flock-to-hub.md)
- [`migrate` ran another type's step](bugs/migration-by-another-type.md)
- [`migrate` ran the step of a collection that only a `previous` type holds](bugs/migration-by-previous-type.md)
- [`migrate` omits the marker of a handler without a receiver](bugs/migration-omits-handler-marker.md)
- [`migrate` copies the root's state to another object's entry](bugs/migration-reads-root.md)
- [A rollback put one owner's field on another's value](bugs/misplaced-fields.md)
- [Modules of the 0.3 SDK that nodes of release 0.2 deployed](bugs/modules-deployed-under-0-2.md)
- [A move never ended while its leader could not reach the new node](bugs/move-across-failed-link.md)
- [A move turned a resolved promise into an unresolved one](bugs/move-forgets-resolution.md)
- [After a move, a component trapped on streams that it already used](bugs/move-makes-appends-trap.md)
- [A move removed closed sessions from their client's quota](bugs/move-resets-client-quota.md)
- [The move of a tiny component stalled its shard for seconds](bugs/move-rewrites-shared-queue.md)
- [A moved canary's traps were forgotten](bugs/moved-canary-hides-traps.md)
- [A moved contract's proof overtook the result that it relayed](bugs/moved-contract-skips-exit-flush.md)
- [A stored key ran again after its component's host was replaced](bugs/moved-keys-lost-with-host.md)
- [Moves displace a shard's calls](bugs/moves-displace-calls.md)
- [One map of maps blocked `migrate`](bugs/nested-map-blocks-migrate.md)
- [`Map::update` lost a write through a second handle](bugs/nested-map-update.md)
- [A new leader repeated a poll until its clock caught up](bugs/new-leader-repeats-polls.md)
- [A map whose only key is `None` traps after a rollback](bugs/none-key-after-rollback.md)
- [A map with the key `None` makes an equal repeat a conflict](bugs/none-key-conflict.md)
- [Release 0.1's `backup` aborted against newer nodes](bugs/old-backup-command.md)
- [Release 0.3's client retries a query about a moved component without end](bugs/old-client-misses-move.md)
- [An old disk led a group that had grown](bugs/old-sole-voter.md)
- [A watcher of release 0.2 blocked upgrades](bugs/old-watcher-blocks-upgrades.md)
- [A default changed in a field that was omitted as empty](bugs/omitted-default-field-changes.md)
- [`migrate` failed for one type under two wrappers](bugs/one-default-blocks-migrate.md)
- [A one-way message that fails after a tail call leaves no dead letter](bugs/one-way-tail-call.md)
- [One shard filled the disks of another](bugs/other-shard-fills-disks.md)
- [An outage at the tag's move stranded spawns](bugs/outage-at-tag-move-strands-spawns.md)
- [An outage refuses a call with a new idempotency key](bugs/outage-refuses-keyed-call.md)
- [One barrier for all outcomes in transit](bugs/outcome-barrier.md)
- [A keyed call got the outcome of a later use of its key](bugs/outcome-of-reused-key.md)
- [Committed outcomes were dropped far above a client's quota](bugs/outcomes-above-the-quota.md)
- [A client's outcomes filled one node's disk](bugs/outcomes-fill-small-disk.md)
- [A moved predecessor's keyed outcomes were not found](bugs/outcomes-in-former-hosts.md)
- [A closed HTTP session kept outcomes that nobody could fetch](bugs/outcomes-of-closed-sessions.md)
- [An outdated rollout moved the tag behind a later release](bugs/outdated-rollout-moves-tag.md)
- [A proof that a component passed to itself ran before a join of the same delivery](bugs/own-proof-before-join.md)
- [A moved component's later messages overtook those at its own promise](bugs/own-resolution-overtaken-after-move.md)
- [`token revoke` failed after revoking its own token](bugs/own-token-revocation.md)
- [A panicking default function could not be fixed](bugs/panicking-default-blocks-upgrade.md)
- [A failed `cluster init --add` blocked its repetition](bugs/partial-node-directory.md)
- [Paused voters reissue their stale map](bugs/paused-control-reissues-map.md)
- [A paused leader counts its outage as service time](bugs/paused-leader-service-time.md)
- [A waiting Python import blocks release and close](bugs/pending-import-blocks-release.md)
- [A direct message overtook its sender's pipelined ones](bugs/pipelined-message-order.md)
- [A repeat that was pipelined behind large requests ran again](bugs/pipelined-repeat-behind-large-requests.md)
- [A pipelined HTTP repeat ran again after its key had expired](bugs/pipelined-repeat-runs-again.md)
- [A poll delays short timers and back-off](bugs/poll-delays-short-timer.md)
- [A poll missed a result that reached its follower between two answers](bugs/poll-misses-forwarded-result.md)
- [A polled timer overtakes a payment in a short outage](bugs/poll-misses-payment.md)
- [A long chain of promises fails a message](bugs/promise-chain-limit.md)
- [A client's call to a promise was refused below the limit of its queue](bugs/promise-queue-counts-gaps.md)
- [The value of a promise argument changed its meaning](bugs/promised-arguments.md)
- [A promise argument lost a field that moved to a nested struct](bugs/promised-field-moved.md)
- [A proof runs before a join after a leader change](bugs/proof-before-join-after-failover.md)
- [A follower's proof runs before a join of its result](bugs/proof-before-join-of-follower.md)
- [A proof ran before a join that held its contract's result](bugs/proof-before-join.md)
- [A proof overtook a result in a fan-out or a third shard](bugs/proof-behind-results.md)
- [A proof passed a result that was relayed during a suspension](bugs/proof-flush-outlasts-suspension.md)
- [A proof that waits for a join stops its receiver's deadlines](bugs/proof-stops-timer-of-join.md)
- [Each proof doubled a component's multiplying retries](bugs/proofs-multiply-retries.md)
- [Each proof rescanned its receiver's delayed rejections](bugs/proofs-rescan-rejections.md)
- [Each cancelled await kept memory](bugs/python-cancelled-await.md)
- [Closing a Python client hung in a forked child](bugs/python-close-after-fork.md)
- [Python's `close` returns although calls were refused](bugs/python-close-hides-refused-calls.md)
- [Python's `close` returned although calls were not saved](bugs/python-close-hides-unsaved-calls.md)
- [Python dropped the fields of a dataclass](bugs/python-dataclass-fields.md)
- [A dropped keyed Python session never expired](bugs/python-dropped-session.md)
- [A Python client hung after `fork`](bugs/python-fork.md)
- [A caught `KeyboardInterrupt` blocked a Python session](bugs/python-interrupt.md)
- [Python's `with` block deleted a keyed session's outcomes](bugs/python-keyed-session-exit.md)
- [A keyed Python session refused new keys after its `with` block](bugs/python-left-session-keys.md)
- [Python refused or changed dataclasses that release 0.2 sent](bugs/python-mapping-dataclass.md)
- [`call_with_key(None, ...)` made a call without a key](bugs/python-missing-key.md)
- [Python encoded nested sets in exponential time](bugs/python-nested-sets.md)
- [Python's `Operator` raised an error that means no effect, and took effect](bugs/python-operator-error-reads-as-no-effect.md)
- [The `pending` of a Python timeout gave `None`](bugs/python-pending-operations.md)
- [Python's `SessionPool` failed for good once a session had ended](bugs/python-pool-keeps-ended-session.md)
- [A crashed Python process's results stay in its keyed session](bugs/python-predecessor-results.md)
- [A Python read from `end` skipped events when its node failed](bugs/python-read-from-end-skips-events.md)
- [Reopening a Python session discarded pending results](bugs/python-reopen-discards-pending-result.md)
- [Reopening a Python session fences a pending keyed call](bugs/python-reopen-fences-keyed-call.md)
- [Python changes an empty `UserDict` dataclass](bugs/python-user-dict-dataclass.md)
- [A queued proof overtook the result of a later watch](bugs/queued-proof-order.md)
- [The quota's refusal denied that a keyed call had run](bugs/quota-denies-keyed-repeat.md)
- [A raised retention lets a long-delayed repeat run again](bugs/raise-readmits-forgotten-key.md)
- [A change of timing made 150 simulated seeds miss a required path](bugs/rare-shard-replacement.md)
- [A delayed release, and a predecessor without a process ID](bugs/raw-grpc-races.md)
- [Rebuilt 0.1 code retried for ever](bugs/rebuilt-retries.md)
- [The recount took an early receipt for a second resolver](bugs/recount-misreads-receipt.md)
- [`cluster recover` waits for the control group's restarted sole voter](bugs/recovery-waits-for-restarted-sole-voter.md)
- [A voter that was created again could restart its shard empty](bugs/recreated-voter.md)
- [A redelivered spawn to a promise escaped its tree](bugs/redelivered-pipelined-spawn.md)
- [A redelivered proof passed the terminated component's result](bugs/redelivered-proof-passes-result.md)
- [A redelivered spawn escaped its tree](bugs/redelivered-spawn.md)
- [A redelivered proof overtook redelivered payments](bugs/redelivery-order.md)
- [A redelivered letter with a proof fell behind later letters](bugs/redelivery-reorders-proof.md)
- [A client ran `cancel_spawn` by redelivering it](bugs/redelivery-runs-cancel-spawn.md)
- [Redelivery ran a refused repeat](bugs/redelivery-runs-keyed-repeat.md)
- [A handler that was redelivered under release 0.2 vanished at its termination](bugs/redelivery-under-release-0-2.md)
- [A reference from a repeated key vanished](bugs/reference-in-repeated-result.md)
- [A mistyped `$ref` designated a later component](bugs/reference-to-absent-component.md)
- [One refused dead letter stops the redelivery of others](bugs/refusal-stops-redelivery.md)
- [A refused override printed success](bugs/refused-overrides.md)
- [A keyed call failed with "no effect", and then ran](bugs/refused-resend.md)
- [Replaced founders formed a second cluster](bugs/reinstalled-founders.md)
- [A recovered shard served although its lost commits had reached an intact one](bugs/relayed-effect-outlives-recovery.md)
- [A relayed proof overtakes a join that backs off](bugs/relayed-proof-before-join.md)
- [A relayed proof overtook a watched result](bugs/relayed-proof.md)
- [Relayed calls committed and were never answered](bugs/relayed-responses.md)
- [A relayed proof overtakes its component's relayed result](bugs/relayed-result-with-proof.md)
- [A proof overtook a result that a relay follows after it has settled](bugs/relayed-settled-result.md)
- [A retry loop on a relayed upgrade rejection never ended](bugs/relayed-upgrade-rejection.md)
- [A manual session's release was ignored before the discard](bugs/release-before-discard.md)
- [A release overtook a keyed call](bugs/release-overtakes-keyed-call.md)
- [A release overwrote a later `tag set`](bugs/release-overwrites-tag-set.md)
- [A release token chooses the code of other labels](bugs/release-token-shares-tag.md)
- [A call runs after the refusal of a released target](bugs/released-target-leaves-gap.md)
- [A flag for removed methods also changed a stored limit](bugs/removed-methods-flag-confirms-defaults.md)
- [A saved call was refused because its node had been removed](bugs/removed-node-refuses-saved-call.md)
- [A rename inside a defaulted struct changed an idle record](bugs/renamed-field-in-default.md)
- [A reopened session expired while its client was connected](bugs/reopened-session-timeout.md)
- [The repair of one lost node filled a second](bugs/repair-fills-disks.md)
- [A session's repeat after a new deployment read as having no effect](bugs/repeat-after-deploy.md)
- [A delayed repeat ran again after its key had expired](bugs/repeat-after-key-expiry.md)
- [A repeat during a new deployment reads as having no effect](bugs/repeat-during-deploy.md)
- [A repeated restore told the operator to discard a restored cluster](bugs/repeated-finished-restore.md)
- [A repeated `replace-shards` timed out](bugs/repeated-replacement.md)
- [A repeated restore clears a shard that is in use](bugs/repeated-restore-clears-shard.md)
- [Repeating `rollout start` passed a halt](bugs/repeated-start-passes-halt.md)
- [A repeated `rollback` or `upgrade` acted again](bugs/repeated-upgrade-acts-again.md)
- [A repeated `upgrade` or `rollback` took effect twice](bugs/repeated-upgrade.md)
- [A replaced shard denied a keyed call that had run](bugs/replaced-shard-denies-keyed-call.md)
- [Tests that the new mechanisms of 0.4 replaced](bugs/replaced-tests-of-0.4.md)
- [A replacement deleted two tables of the sessions that it kept](bugs/replacement-deletes-session-tables.md)
- [A replacement deleted audit records](bugs/replacement-drops-audit-records.md)
- [A replacement judged the recipient of a dead letter by its home](bugs/replacement-judges-recipient-by-home.md)
- [A keyed call ran again after `replace-shards`](bugs/replacement-loses-keys.md)
- [A sessionless keyed HTTP call ran again after `replace-shards`](bugs/replacement-loses-sessionless-keys.md)
- [A dead letter of `replace-shards` could not reach its running recipient](bugs/replacement-refuses-live-recipient.md)
- [A replacement listed a sender's later messages first](bugs/replacement-reorders-letters.md)
- [A repeated `deploy` started a second component after its home was replaced](bugs/replacement-repeats-deploy.md)
- [A replacement rejected the promises of a component that had left the shard](bugs/replacement-voids-moved-promises.md)
- [Reproductions did not interrupt a restore](bugs/reproductions-ignored-sigint.md)
- [A request that followed its token's revocation still ran](bugs/request-follows-revocation.md)
- [A late resend ran again after its key had expired](bugs/resend-after-key-expiry.md)
- [Reservations for outcomes deadlocked a client](bugs/reservation-deadlock.md)
- [A restart made a fenced history serve again](bugs/restart-reverses-fence.md)
- [A restarted release completed while the first attempt's canary trapped](bugs/restarted-release-ignores-canaries.md)
- [Spawns landed in a dedicated shard during a restore](bugs/restore-dedicated-shards.md)
- [A restore extends the timers of an idle shard](bugs/restore-extends-idle-timer.md)
- [A restore turned automatic placement on, and ended every drain](bugs/restore-resets-placement.md)
- [A restore reused audit numbers and rollout IDs](bugs/restore-reuses-numbers.md)
- [A restore waited for ever for a dead node](bugs/restore-with-dead-founder.md)
- [After a restore, a token joined another client](bugs/restored-token-joins-other-client.md)
- [A proof overtook a result that contained another proof](bugs/result-with-proof-order.md)
- [The log for a stopped follower filled its leader's disk](bugs/retained-log-fills-disk.md)
- [A proof or timeout overtook a retried result](bugs/retried-result-order.md)
- [A method's error for a retried call reads as an unknown outcome](bugs/retry-error-reads-as-unknown.md)
- [A pipelined tail call hid the unknown outcome of a retry](bugs/retry-hides-outcome-behind-pipeline.md)
- [A retry hid an unknown outcome](bugs/retry-hides-unknown-outcome.md)
- [A wait cycle hides the unknown outcome of a retried call](bugs/retry-in-cycle.md)
- [Paused voters serve again after a forced recovery](bugs/returning-voters.md)
- [A stored sequence number returned another call's result](bugs/reused-sequence-numbers.md)
- [A reference name designated another object](bugs/reused-session-names.md)
- [A revocation does not reach a node that is cut off](bugs/revocation-and-partitions.md)
- [The handler of an object that was revoked in its first delivery ran on the root](bugs/revoked-object-not-recorded.md)
- [An audit record lost its token's label](bugs/revoked-token-label.md)
- [`allows_rewind` repeated a partition, or skipped one](bugs/rewind-resumes-at-wrong-event.md)
- [A rollback of release 0.3 is undone by its repetition](bugs/rollback-of-release-0-3.md)
- [A release passed whose rollback needed `--confirm-defaults`](bugs/rollout-cannot-confirm-rollback.md)
- [A rollout counted upgrades that were undone](bugs/rollout-counts-undone-upgrades.md)
- [No audit record had the token of a rollout's dry run](bugs/rollout-dry-run-not-audited.md)
- [A rollout cannot select an old module by its file](bugs/rollout-from-old-module.md)
- [A rollout's key ignored `from` and the client](bugs/rollout-key-ignores-selector.md)
- [A rollout outlived its token](bugs/rollout-outlives-token.md)
- [A release passed the check for reversibility, and its rollback was refused](bugs/rollout-passes-irreversible-change.md)
- [A rollout passed a version whose calls were all rejected](bugs/rollout-passes-rejected-calls.md)
- [Reading a rollout during a restore aborted nodes](bugs/rollout-read-aborts-restoring-nodes.md)
- [`rollout rollback` undid too little, or too much](bugs/rollout-rollback.md)
- [A soak passed without evidence](bugs/rollout-soak.md)
- [A rollback misplaced a field between objects of the root's kind](bugs/root-kind-rollback.md)
- [A field stayed with the root after its value moved](bugs/root-moved-after-rollback.md)
- [A timer of another object of the root's kind ran on the root](bugs/root-replaces-object.md)
- [`migrate` stored the root if the step also dropped a reference to it](bugs/root-slot-count.md)
- [A field stayed with the root after a swap](bugs/root-swapped-after-rollback.md)
- [Route resets keep a Python client on a partitioned node](bugs/route-resets-hold-python.md)
- [A client's failed one-way messages fill a router's quota](bugs/router-dead-letter-quota.md)
- [Old voters displace a running survivor that has no quorum](bugs/running-survivor-displaced.md)
- [A Rust client's map arrived as a reference](bugs/rust-argument-map.md)
- [Waiting imports blocked a Rust session in a healthy shard](bugs/rust-imports-block-session.md)
- [A second continuous backup released events that the first lacked](bugs/second-backup-releases-events.md)
- [A client's answered send to a resolved promise was overtaken](bugs/send-to-resolved-promise.md)
- [An answered send to a resolved but unwatched promise is overtaken](bugs/send-to-unwatched-promise.md)
- [Queued proofs wait for later joins, one after another](bugs/serialized-held-proofs.md)
- [At the session limit, a stored key reads as having no effect](bugs/session-limit-refuses-stored-key.md)
- [Half a trade in the settlement example](bugs/settlement-traps.md)
- [`--shadow` reported `same` for versions that paid other amounts](bugs/shadow-reports-same.md)
- [`--shadow` passed a version whose deliveries it had left out](bugs/shadow-skips-deliveries.md)
- [An upgrade changed the default of the second type that shares an entry name](bugs/shared-entry-defaults.md)
- [A map's entry vanished if another map's key had its variant](bugs/shared-key-variants.md)
- [One client's HTTP sends held every HTTP caller of a component](bugs/shared-lane-credit.md)
- [A slow second cost callers 3 to 5 s](bugs/short-overload-stalls-callers.md)
- [A stage that ran out of targets skipped its soak](bugs/short-stage-skips-soak.md)
- [A SIGTERM during a repair was lost](bugs/sigterm-in-repair.md)
- [Alerts that stayed silent](bugs/silent-alerts.md)
- [A skip removed an event for the failure of a restore hook](bugs/skip-blames-intact-event.md)
- [`migrate` skipped the records of a rolled-back version](bugs/skipped-migrations.md)
- [A terminated target hides a rollout's traps](bugs/skipped-target-hides-traps.md)
- [A slow clock put an effect into a cut without its cause](bugs/slow-clock-breaks-cut.md)
- [An overloaded benchmark took minutes to collect its last replies](bugs/slow-drain-after-overload.md)
- [A slow join dropped a saved message, and let a timeout pass a payment](bugs/slow-join-refuses-message.md)
- [Latency on a slow link depended on the size of an earlier upload](bugs/slow-link-test-and-module-size.md)
- [The Rust client never received a large result on a slow link](bugs/slow-link.md)
- [Slow links withheld a proof](bugs/slow-links-withhold-proof.md)
- [Commands answered from a cut-off node's map](bugs/stale-map-answers.md)
- [The stale node of two refuses a valid token](bugs/stale-node-of-two.md)
- [A session that predated a move ran a key again](bugs/stale-session-repeats-call.md)
- [A stale position file made intact stores count as damaged](bugs/stale-synced-position.md)
- [A stall renews every session](bugs/stall-renews-sessions.md)
- [One stalled disk stopped upgrades, and status said healthy](bugs/stalled-disk.md)
- [A stalled queue closed a healthy hub](bugs/stalled-queues-close-a-hub.md)
- [A standby admitted its predecessor's later nodes](bugs/standby-admits-later-nodes.md)
- [An outage of the control group expired a connected Rust session](bugs/starved-keep-alive.md)
- [A stopped survivor's map supersedes its successor](bugs/stopped-survivor-map-prevails.md)
- [A stopped survivor deletes the replica of its successor](bugs/stopped-survivor-returns.md)
- [The storage quota made an escrow skip its commit](bugs/storage-quota-skips-message.md)
- [An invalid command used up its idempotency key](bugs/stored-invalid-refusal.md)
- [A stored result counted twice](bugs/stored-result-quota.md)
- [Any component could use up a shard's stream names, and can still forge events](bugs/stream-needs-no-reference.md)
- [A stream's reader took its cached map for complete](bugs/stream-reader-overlooks-new-shard.md)
- [A safe change to a strict promised struct was refused](bugs/strict-promised-arguments.md)
- [A suspended component refused its fix](bugs/suspended-default-blocks-upgrade.md)
- [Two positional fields of one type can be swapped unseen](bugs/swapped-positional-fields.md)
- [A release by tag missed components that earlier rollouts had left](bugs/tag-release-misses-components.md)
- [A tagged enum accepted a number for a variant, and text for bytes](bugs/tagged-argument-accepts-wrong-type.md)
- [An upgrade changed the error that a tail call passes on](bugs/tail-call-errors.md)
- [A tail call of release 0.3 reads as having had no effect](bugs/tail-call-of-release-0-3.md)
- [A takeover hid the fence from a waiting process](bugs/takeover-hides-fence.md)
- [Every shard keeps a row for each terminated tree](bugs/terminated-tree-records.md)
- [A termination delays the shard that its waiters have moved to](bugs/termination-after-moves.md)
- [Termination drops a failed handler that is queued](bugs/termination-drops-failed-handler.md)
- [The testkit did not limit CPU time](bugs/testkit-cpu-limit.md)
- [The testkit skipped the first points of an upgrade](bugs/testkit-upgrade-points.md)
- [Two more forced recoveries fence voters that have not diverged](bugs/third-force-fences-ancestor.md)
- [A `force-recover` took effect long after its timeout](bugs/timed-out-force-recover.md)
- [A timeout ran before a payment that was confirmed in time](bugs/timeout-before-payment.md)
- [An audit record named no token, or the wrong one](bugs/token-of-delayed-request.md)
- [One node that lacked a new token ended Python clients](bugs/token-unknown-to-one-node.md)
- [A token worked after its revocation over HTTP](bugs/token-works-after-http-revocation.md)
- [A new request can be taken for a resend](bugs/trace-hash-collision.md)
- [A later result ran before a trapped message](bugs/trapped-proof-order.md)
- [One default that read the time disabled the check of all defaults](bugs/trapping-defaults.md)
- [One lost disk stopped a group that had demoted a dead voter](bugs/two-voter-disk-loss.md)
- [A keyed repeat that times out reads as having no effect](bugs/unavailable-shard-denies-key.md)
- [An unavailable shard stalls a Python client's other sessions](bugs/unavailable-shard-stalls-python.md)
- [A call that never ran got a result and an event after a replacement](bugs/uncommitted-result-answers-key.md)
- [A default that could not be computed counted as unchanged](bugs/uncompared-defaults.md)
- [Changes of meaning that no module declares](bugs/undeclared-meanings.md)
- [Two kinds of copy passed for the original directory](bugs/undetected-copies.md)
- [Nodes that knew no current address never rejoined](bugs/unknown-peer-addresses.md)
- [An interrupted `replace-shards` listed no lost components](bugs/unlisted-lost-components.md)
- [A shard that a survivor's map lacked lost messages, or was deleted](bugs/unlisted-shards.md)
- [An unrecorded survivor fences the recorded one](bugs/unrecorded-survivor-fences-recorded.md)
- [A node that never started blocked each restart of a one-node cluster](bugs/unstarted-node.md)
- [A shard that missed the first page later skipped events without an error](bugs/unstarted-partition-skips-events.md)
- [A hub's upgrade stopped the timers of a bystander with many watchers](bugs/upgrade-stops-bystander-timers.md)
- [The remedy of a refused rollback did not compile](bugs/variant-rollback-remedy.md)
- [Viewers read a rollout's arguments](bugs/viewer-reads-rollout-arguments.md)
- [`vouch` of release 0.2 took effect but reported a failure](bugs/vouch-of-release-0.2.md)
- [A vouch for a copied sole voter overwrote the majority](bugs/vouch-on-copied-sole-voter.md)
- [`vouch` for an older disk lost commits](bugs/vouch-on-old-disk.md)
- [`vouch` formed a second cluster on reinstalled founders](bugs/vouch-without-permit.md)
- [A module from plain `cargo build` committed wrapped integers](bugs/wrapping-modules.md)
