# Journal

Each entry records one decision or investigation: the problem, the options with their numbers, and what failed.
Its figures belong to the commit that it names. [Performance](../docs/performance.md) has the current ones.

## Design and measurements

| Topic | Entries |
|---|---|
| Kernel semantics | [kernel reference counts](kernel-reference-counts.md), [promise cycles](promise-cycles.md), [timers](timers.md), [timer order](timer-order.md), [unknown outcomes](unknown-outcomes.md), [restore generation](restore-generation.md), [false channel items](false-channel-items.md) |
| Schemas and formats | [record layouts](record-layouts.md), [state tests](state-tests.md), [strict arguments](strict-arguments.md), [format versions](format-versions.md), [format version 3](format-version-3.md), [unknown fields](unknown-fields.md), [undeclared layouts](undeclared-layouts.md) |
| Upgrades | [sweeper](sweeper.md), [retry storm](retry-storm.md), [storm profile](storm-profile.md), [row pipeline](row-pipeline.md), [delivery cost](delivery-cost.md), [upgrade tail latency](upgrade-tail-latency.md), [shared compilation](shared-compilation.md), [rollouts](rollouts.md), [storm batching](storm-batching.md), [start budget](start-budget.md), [self-sent resolver](self-sent-resolver.md) |
| Isolation | [scheduler](scheduler.md), [flows](flows.md), [admission](admission.md), [shared values](shared-values.md), [fan-in](fan-in.md), [isolation in the simulator](isolation-simulation.md), [isolation on 80 machines](isolation-runs.md) |
| Overload | [backpressure](backpressure.md), [ingress queue](ingress-queue.md), [load shedding](load-shedding.md), [traffic shapes](traffic-shapes.md) |
| Limits and quotas | [limits](limits.md), [large payloads](large-payloads.md), [storage quota](storage-quota.md), [disk limits](disk-limits.md), [spawn trees](spawn-trees.md), [session quotas](session-quotas.md), [connection budgets](connection-budgets.md), [costly requests](costly-requests.md) |
| Sandbox and SDK | [guest memory reset](guest-memory-reset.md), [guest memory](guest-memory.md), [body codec](body-codec.md), [delivery cost](delivery-cost.md), [SDK design](sdk-design.md), [SDK distribution](sdk-distribution.md) |
| Storage | [kernel storage](kernel-storage.md), [RocksDB stores](rocksdb-stores.md), [segmented log](segmented-log.md), [state write buffer](state-write-buffer.md), [bounded scans](bounded-scans.md), [scrub and repair](scrub-and-repair.md) |
| Replication | [raft without ticks](raft-without-ticks.md), [recovery rule](recovery-rule.md), [replica membership](replica-membership.md), [replica moves](replica-moves.md), [replica count](replica-count.md), [adaptive batching](adaptive-batching.md), [bounded entries](bounded-entries.md) |
| Node and cluster | [node threads](node-threads.md), [node memory](node-memory.md), [cache budget](cache-budget.md), [allocator](allocator.md), [repeated runs](repeated-runs.md), [liveness and routing](liveness-and-routing.md), [placement and map distribution](placement-and-map-distribution.md) |
| Faults | [failover time](failover-time.md), [starved leaders](starved-leaders.md), [starved node in fault tests](starved-node-in-fault-tests.md), [degraded machines](degraded-machines.md), [rolling restarts](rolling-restarts.md), [founding](founding.md), [lost shards](lost-shards.md), [election livelock](election-livelock.md), [stall detection](stall-detection.md), [unreported dead letters](unreported-dead-letters.md) |
| Clients | [client resending](client-resending.md), [client coalescing](client-coalescing.md), [session placement](session-placement.md), [session fencing](session-fencing.md), [idempotency keys](idempotency-keys.md), [HTTP API](http-api.md), [sequential requests](sequential-requests.md), [interface costs](interface-costs.md) |
| Operations | [backup](backup.md), [recount](recount.md), [audit log](audit-log.md), [operator tools](operator-tools.md), [dashboard](dashboard.md) |
| Benchmark method | [load generator](load-generator.md), [settlement workload](settlement-workload.md), [history checker](history-checker.md), [roofline](roofline.md) |
| Benchmark results | [baseline](baseline.md), [headline runs](headline-runs.md), [cost of safety](cost-of-safety.md), [Restate comparison](restate-comparison.md), [scaling out](scaling-out.md), [headroom](headroom.md), [hot nodes](hot-nodes.md), [thousand machines](thousand-machines.md) |
| Testing | [simulation](simulation.md), [fuzzing](fuzzing.md), [planted bugs](planted-bugs.md), [local clusters](local-clusters.md) |
| Reviews | [audit](audit.md), [node review](node-review.md), [speed change review](speed-change-review.md), [code structure](code-structure.md) |

## Bugs

Each entry says who found one bug, how it showed, its cause, its fix and its test. The [known issues](../README.md#known-issues) list those that are open.

| Topic | Entries |
|---|---|
| Order of proofs and messages | [proof before a join](proof-before-join.md), [proof before a join after a failover](proof-before-join-after-failover.md), [proof before a join of a follower](proof-before-join-of-follower.md), [later results extend a join](later-results-extend-join-timeout.md), [serialized held proofs](serialized-held-proofs.md), [join stops timers](join-stops-timers.md), [joins delay failover](joins-delay-failover.md), [proof behind results](proof-behind-results.md), [outcome barrier](outcome-barrier.md), [job pipeline withholds proof](job-pipeline-withholds-proof.md), [retried result order](retried-result-order.md), [joined result order](joined-result-order.md), [trapped proof order](trapped-proof-order.md), [pipelined message order](pipelined-message-order.md), [send to resolved promise](send-to-resolved-promise.md), [send to unwatched promise](send-to-unwatched-promise.md), [leg to unresolved promise](leg-to-unresolved-promise.md), [promise chain limit](promise-chain-limit.md), [long chain failover order](long-chain-failover-order.md), [exit after resolved chain](exit-after-resolved-chain.md), [delayed follower](delayed-follower.md), [relayed proof](relayed-proof.md), [held result order](held-result-order.md), [relayed proof before join](relayed-proof-before-join.md), [leg to resolved promise](leg-to-resolved-promise.md), [joined proof order](joined-proof-order.md), [final error order](final-error-order.md), [queued proof order](queued-proof-order.md), [result with proof order](result-with-proof-order.md), [final messages block senders](final-messages-block-senders.md), [final messages block proofs](final-messages-block-proofs.md), [late subscriptions withhold a proof](late-subscriptions-withhold-proof.md), [slow links withhold a proof](slow-links-withhold-proof.md), [leg to answered call](leg-to-answered-call.md), [leg to resolved chain](leg-to-resolved-chain.md), [back-off of release 0.2](backoff-of-release-0-2.md), [relayed settled result](relayed-settled-result.md), [relayed result with proof](relayed-result-with-proof.md), [follower after poll](follower-after-poll.md), [leg to delayed answer](leg-to-delayed-answer.md), [advancing chains withhold a proof](advancing-chains-withhold-proof.md) |
| Timers | [timeout before payment](timeout-before-payment.md), [poll misses payment](poll-misses-payment.md), [poll delays short timer](poll-delays-short-timer.md), [late timers](late-timers.md), [barrier starvation](barrier-starvation.md), [poll misses forwarded result](poll-misses-forwarded-result.md), [paused leader service time](paused-leader-service-time.md), [large commits stop timers](large-commits-stop-timers.md), [stall renews sessions](stall-renews-sessions.md), [long chain holds timers](long-chain-holds-timers.md), [chunked backlog](chunked-backlog.md), [failover ends a backlog wait](failover-ends-backlog-wait.md) |
| Retries and credit | [accumulating back-off](accumulating-backoff.md), [relayed upgrade rejection](relayed-upgrade-rejection.md), [rebuilt retries](rebuilt-retries.md), [cycle credit](cycle-credit.md), [shared lane credit](shared-lane-credit.md), [gaps after a refusal](gaps-after-a-refusal.md), [joined retry back-off](joined-retry-backoff.md), [credit cycle through promise](credit-cycle-through-promise.md), [retry hides unknown outcome](retry-hides-unknown-outcome.md), [retry hides outcome behind pipeline](retry-hides-outcome-behind-pipeline.md), [retry in cycle](retry-in-cycle.md), [retry error reads as unknown](retry-error-reads-as-unknown.md), [proofs multiply retries](proofs-multiply-retries.md), [backoff refuses upgrade](backoff-refuses-upgrade.md), [proofs rescan rejections](proofs-rescan-rejections.md) |
| Quotas | [client memory](client-memory.md), [outcomes above the quota](outcomes-above-the-quota.md), [reservation deadlock](reservation-deadlock.md), [stored result quota](stored-result-quota.md), [deploy at client quota](deploy-at-client-quota.md), [hang at reply budget](hang-at-reply-budget.md), [fetches exhaust reply budget](fetches-exhaust-reply-budget.md), [calls hang far above quota](calls-hang-far-above-quota.md), [outcomes fill small disk](outcomes-fill-small-disk.md) |
| Dead letters | [a large join skipped suspension](large-join-skips-suspension.md), [invalid arguments caused suspension](invalid-arguments-suspend.md), [dead letter contents](dead-letter-contents.md), [redelivery order](redelivery-order.md), [redelivered spawn](redelivered-spawn.md), [listed dead letters](listed-dead-letters.md), [redelivered pipelined spawn](redelivered-pipelined-spawn.md), [termination drops failed handler](termination-drops-failed-handler.md), [a redelivery under 0.2](redelivery-under-release-0-2.md), [a leg sent under 0.2](leg-sent-under-release-0-2.md), [fitting arguments suspend](fitting-arguments-suspend.md), [arguments suspend a large state](arguments-suspend-large-state.md), [refusal stops redelivery](refusal-stops-redelivery.md), [one-way tail call](one-way-tail-call.md), [dead letters fill a router's quota](router-dead-letter-quota.md), [a costly result suspends](costly-result-suspends.md), [a costly error suspends](costly-error-suspends.md), [a decoded join skips suspension](decoded-join-skips-suspension.md) |
| Upgrade checks | [idle records](idle-records.md), [changed messages](changed-messages.md), [misplaced fields](misplaced-fields.md), [skipped migrations](skipped-migrations.md), [migration by another type](migration-by-another-type.md), [shared entry defaults](shared-entry-defaults.md), [root replaces object](root-replaces-object.md), [clock defaults](clock-defaults.md), [growth after rollback](growth-after-rollback.md), [hidden types](hidden-types.md), [swapped positional fields](swapped-positional-fields.md), [root kind rollback](root-kind-rollback.md), [promised arguments](promised-arguments.md), [shared key variants](shared-key-variants.md), [trapping defaults](trapping-defaults.md), [extended defaults](extended-defaults.md), [variant rollback remedy](variant-rollback-remedy.md), [modules deployed under 0.2](modules-deployed-under-0-2.md), [renamed field in default](renamed-field-in-default.md), [strict promised arguments](strict-promised-arguments.md), [large records block rebuild](large-records-block-rebuild.md), [promised field moved](promised-field-moved.md), [defaults of invalid modules](defaults-of-invalid-modules.md), [large defaults](large-defaults.md), [large parameter defaults](large-parameter-defaults.md), [clock container default](clock-container-default.md), [derived default refused](derived-default-refused.md), [root moved after rollback](root-moved-after-rollback.md), [`None` key after a rollback](none-key-after-rollback.md), [root swapped after rollback](root-swapped-after-rollback.md), [extended large default refused](extended-large-default-refused.md), [tail call errors](tail-call-errors.md), [uncompared defaults](uncompared-defaults.md), [default changes between samples](default-changes-between-samples.md), [omitted default field changes](omitted-default-field-changes.md), [suspended default blocks upgrade](suspended-default-blocks-upgrade.md), [panicking default blocks upgrade](panicking-default-blocks-upgrade.md), [old watcher blocks upgrades](old-watcher-blocks-upgrades.md), [entry bound to root](entry-bound-to-root.md), [root slot count](root-slot-count.md), [one default blocks migrate](one-default-blocks-migrate.md), [migration omits handler marker](migration-omits-handler-marker.md), [migration reads root](migration-reads-root.md), [boxed default blocks migrate](boxed-default-blocks-migrate.md), [nested map blocks migrate](nested-map-blocks-migrate.md), [impossible rebuild advice](impossible-rebuild-advice.md), [clock default behind a syscall](clock-default-behind-syscall.md), [revoked object not recorded](revoked-object-not-recorded.md), [migration by a previous type](migration-by-previous-type.md) |
| SDK, testkit and examples | [ambiguous encodings](ambiguous-encodings.md), [wrapping modules](wrapping-modules.md), [testkit upgrade points](testkit-upgrade-points.md), [testkit cpu limit](testkit-cpu-limit.md), [settlement traps](settlement-traps.md), [escrow on lost contract](escrow-on-lost-contract.md) |
| Deployments and rollouts | [interrupted deploy](interrupted-deploy.md), [repeated upgrade](repeated-upgrade.md), [rollout rollback](rollout-rollback.md), [rollout soak](rollout-soak.md), [deploy retry loop](deploy-retry-loop.md), [delayed reservation](delayed-reservation.md), [deploy after termination](deploy-after-termination.md), [deploy timeout while finishing](deploy-timeout-while-finishing.md), [deploy repeats successful run](deploy-repeats-successful-run.md), [delayed name binding](delayed-name-binding.md), [skipped target hides traps](skipped-target-hides-traps.md), [closed pipe repeats rollback](closed-pipe-repeats-rollback.md), [batch starts after abort](batch-starts-after-abort.md), [exiting canary reads as idle](exiting-canary-reads-as-idle.md) |
| References | [reused session names](reused-session-names.md), [local name in start arguments](local-name-in-start-arguments.md), [import from absent shard](import-from-absent-shard.md), [reference to absent component](reference-to-absent-component.md), [reference in repeated result](reference-in-repeated-result.md), [release before discard](release-before-discard.md), [disconnected keyed call](disconnected-keyed-call.md) |
| Lost idempotency keys | [closed session lost keys](closed-session-lost-keys.md), [resend after key expiry](resend-after-key-expiry.md), [keys lost with a new token](keys-lost-with-a-new-token.md), [keys of ended HTTP sessions](keys-of-ended-http-sessions.md), [closed sessions at limit](closed-sessions-at-limit.md), [outcomes of closed sessions](outcomes-of-closed-sessions.md), [late discard of keys](late-discard-of-keys.md), [key after new deployment](key-after-new-deployment.md), [keyless predecessor](keyless-predecessor.md), [restored token joins other client](restored-token-joins-other-client.md), [repeat after key expiry](repeat-after-key-expiry.md), [pipelined repeat runs again](pipelined-repeat-runs-again.md), [ignored retention](ignored-retention.md), [raise readmits forgotten key](raise-readmits-forgotten-key.md), [key with leading zero byte](key-with-leading-zero-byte.md) |
| Answers to keyed calls | [equal arguments conflict](equal-arguments-conflict.md), [key conflict after release](key-conflict-after-release.md), [refused resend](refused-resend.md), [stored invalid refusal](stored-invalid-refusal.md), [fetch overtakes keyed call](fetch-overtakes-keyed-call.md), [forgotten key waiters](forgotten-key-waiters.md), [outage refuses keyed call](outage-refuses-keyed-call.md), [outcome of reused key](outcome-of-reused-key.md), [repeat after deploy](repeat-after-deploy.md), [former shard blocks repeat](former-shard-blocks-repeat.md), [release overtakes keyed call](release-overtakes-keyed-call.md), [key expires in former shard](key-expires-in-former-shard.md), [stale session repeats call](stale-session-repeats-call.md), [conflict reads as lost shard](conflict-reads-as-lost-shard.md), [lost shard denies keyed call](lost-shard-denies-keyed-call.md), [pipelined repeat behind large requests](pipelined-repeat-behind-large-requests.md), [replaced shard denies keyed call](replaced-shard-denies-keyed-call.md), [repeat during deploy](repeat-during-deploy.md), [None key conflict](none-key-conflict.md), [session limit refuses stored key](session-limit-refuses-stored-key.md), [unavailable shard denies a key](unavailable-shard-denies-key.md) |
| Sessions | [reused sequence numbers](reused-sequence-numbers.md), [reopened session timeout](reopened-session-timeout.md), [raw gRPC races](raw-grpc-races.md), [abandoned http watches](abandoned-http-watches.md), [abandoned calls leak sessions](abandoned-calls-leak-sessions.md), [imports block session](imports-block-session.md), [delayed session open](delayed-session-open.md), [recount misreads receipt](recount-misreads-receipt.md), [empty session key](empty-session-key.md) |
| Rust client | [cleanup of shared sessions](cleanup-of-shared-sessions.md), [dropped client cancels calls](dropped-client-cancels-calls.md), [starved keep-alive](starved-keep-alive.md), [slow link](slow-link.md), [drop after release](drop-after-release.md), [drop releases keyed result](drop-releases-keyed-result.md), [argument map](rust-argument-map.md), [imports block session](rust-imports-block-session.md), [call output failure](call-output-failure.md), [drop releases unread import](drop-releases-unread-import.md) |
| Python client | [keyed session exit](python-keyed-session-exit.md), [fenced python discards](fenced-python-discards.md), [missing key](python-missing-key.md), [pending operations](python-pending-operations.md), [interrupt](python-interrupt.md), [fork](python-fork.md), [cancelled await](python-cancelled-await.md), [token unknown to one node](token-unknown-to-one-node.md), [stale node of two](stale-node-of-two.md), [python reopen discards pending result](python-reopen-discards-pending-result.md), [python predecessor results](python-predecessor-results.md), [pending import blocks release](pending-import-blocks-release.md), [python reopen fences keyed call](python-reopen-fences-keyed-call.md), [dataclass fields](python-dataclass-fields.md), [close hides unsaved calls](python-close-hides-unsaved-calls.md), [left session keys](python-left-session-keys.md), [python dropped session](python-dropped-session.md), [python mapping dataclass](python-mapping-dataclass.md), [python nested sets](python-nested-sets.md), [UserDict dataclass](python-user-dict-dataclass.md), [close hides refused calls](python-close-hides-refused-calls.md), [route resets hold a client](route-resets-hold-python.md), [an unavailable shard stalls a client](unavailable-shard-stalls-python.md) |
| Founding and sole voters | [reinstalled founders](reinstalled-founders.md), [old sole voter](old-sole-voter.md), [undetected copies](undetected-copies.md), [unstarted node](unstarted-node.md), [first election count](first-election-count.md) |
| Membership and routing | [two voter disk loss](two-voter-disk-loss.md), [recreated voter](recreated-voter.md), [unknown peer addresses](unknown-peer-addresses.md), [client endpoints](client-endpoints.md), [relayed responses](relayed-responses.md), [cut-off node holds HTTP](cut-off-node-holds-http.md), [delayed control requests](delayed-control-requests.md), [stale map answers](stale-map-answers.md), [move across failed link](move-across-failed-link.md) |
| `vouch` | [vouch on old disk](vouch-on-old-disk.md), [vouch on copied sole voter](vouch-on-copied-sole-voter.md), [vouch without permit](vouch-without-permit.md), [vouch of release 0.2](vouch-of-release-0.2.md), [refused overrides](refused-overrides.md), [delayed vouch](delayed-vouch.md) |
| Forced recovery | [forced control recovery](forced-control-recovery.md), [unlisted shards](unlisted-shards.md), [restarted replica](force-recover-restarted-replica.md), [forced shard healthy at election](forced-shard-healthy-at-election.md), [repeated replacement](repeated-replacement.md), [replacement loses keys](replacement-loses-keys.md), [replacement's dead letters](replacement-refuses-live-recipient.md), [force recover beside leader](force-recover-beside-leader.md), [returning voters](returning-voters.md), [unlisted lost components](unlisted-lost-components.md), [rare shard replacement](rare-shard-replacement.md), [delayed force recover](delayed-force-recover.md), [timed-out force recover](timed-out-force-recover.md), [stopped survivor returns](stopped-survivor-returns.md), [restart reverses fence](restart-reverses-fence.md), [deleted fenced replica](deleted-fenced-replica.md), [running survivor displaced](running-survivor-displaced.md), [both histories fenced](both-histories-fenced.md), [forced leader outside placement](forced-leader-outside-placement.md), [sessionless keys of a replacement](replacement-loses-sessionless-keys.md), [survivor of release 0.2](force-recover-of-release-0-2.md), [stopped survivor map prevails](stopped-survivor-map-prevails.md), [fenced control map prevails](fenced-control-map-prevails.md), [force ignores fenced peer](force-ignores-fenced-peer.md), [unrecorded survivor fences recorded](unrecorded-survivor-fences-recorded.md), [third force fences ancestor](third-force-fences-ancestor.md), [forced control omits recovery](forced-control-omits-recovery.md), [paused control reissues map](paused-control-reissues-map.md) |
| Backup and restore | [backup outline](backup-outline.md), [backup of unfinished restore](backup-of-unfinished-restore.md), [backup of diverged shard](backup-of-diverged-shard.md), [old backup command](old-backup-command.md), [restore with dead founder](restore-with-dead-founder.md), [restore dedicated shards](restore-dedicated-shards.md), [backup with absent shard](backup-with-absent-shard.md), [backup token simulation](backup-token-simulation.md), [backup during partition](backup-during-partition.md), [cut holder loses request](cut-holder-loses-request.md), [deploy during restore](deploy-during-restore.md), [repeated finished restore](repeated-finished-restore.md), [backup omits abort](backup-omits-abort.md), [conversion exposes archive](conversion-exposes-archive.md), [restore extends idle timer](restore-extends-idle-timer.md), [repeated restore clears shard](repeated-restore-clears-shard.md) |
| Node | [large commit failovers](large-commit-failovers.md), [stalled disk](stalled-disk.md), [blocked log output](blocked-log-output.md), [log lock at restart](log-lock-at-restart.md), [sigterm in repair](sigterm-in-repair.md), [erased log tail](erased-log-tail.md), [stale synced position](stale-synced-position.md), [unused send window](slow-link-test-and-module-size.md), [retained log fills disk](retained-log-fills-disk.md) |
| Access control and monitoring | [revocation and partitions](revocation-and-partitions.md), [revoked token label](revoked-token-label.md), [authority expiry](authority-expiry.md), [silent alerts](silent-alerts.md), [dashboard search after outage](dashboard-search-after-outage.md), [token of delayed request](token-of-delayed-request.md), [own token revocation](own-token-revocation.md), [false own revocation](false-own-revocation.md), [delayed refused revocation](delayed-refused-revocation.md), [json status omits expiry](json-status-omits-expiry.md), [lost revocation](lost-revocation.md) |
| Manual and tests | [contradictions in the manual](contradictions-in-the-manual.md), [ignored SIGINT in reproductions](reproductions-ignored-sigint.md), [loosened tests](loosened-tests.md), [failing simulator seeds](failing-simulator-seeds.md), [repeated polls](new-leader-repeats-polls.md), [refusal through a removed node](removed-node-refuses-saved-call.md), [partial node directory](partial-node-directory.md), [review of changed tests](changed-tests-review.md), [discard overtakes fetch](discard-overtakes-fetch.md), [trace hash collision](trace-hash-collision.md), [terminated tree records](terminated-tree-records.md) |
