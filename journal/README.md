# Journal

Each entry records one decision or investigation: the problem, the options with their numbers, and what failed.
Its figures belong to the commit that it names. [Performance](../docs/performance.md) has the current ones.

| Topic | Entries |
|---|---|
| Kernel semantics | [kernel reference counts](kernel-reference-counts.md), [promise cycles](promise-cycles.md), [timers](timers.md), [timer order](timer-order.md), [unknown outcomes](unknown-outcomes.md), [restore generation](restore-generation.md), [false channel items](false-channel-items.md) |
| Schemas and formats | [record layouts](record-layouts.md), [state tests](state-tests.md), [strict arguments](strict-arguments.md), [format versions](format-versions.md), [unknown fields](unknown-fields.md), [undeclared layouts](undeclared-layouts.md) |
| Upgrades | [sweeper](sweeper.md), [retry storm](retry-storm.md), [storm profile](storm-profile.md), [row pipeline](row-pipeline.md), [delivery cost](delivery-cost.md), [upgrade tail latency](upgrade-tail-latency.md), [shared compilation](shared-compilation.md), [rollouts](rollouts.md), [storm batching](storm-batching.md), [start budget](start-budget.md) |
| Isolation | [scheduler](scheduler.md), [flows](flows.md), [admission](admission.md), [shared values](shared-values.md), [fan-in](fan-in.md), [isolation in the simulator](isolation-simulation.md), [isolation on 80 machines](isolation-runs.md) |
| Overload | [backpressure](backpressure.md), [ingress queue](ingress-queue.md), [load shedding](load-shedding.md), [traffic shapes](traffic-shapes.md) |
| Limits and quotas | [limits](limits.md), [large payloads](large-payloads.md), [storage quota](storage-quota.md), [disk limits](disk-limits.md), [spawn trees](spawn-trees.md), [session quotas](session-quotas.md), [connection budgets](connection-budgets.md), [costly requests](costly-requests.md) |
| Sandbox and SDK | [guest memory reset](guest-memory-reset.md), [guest memory](guest-memory.md), [body codec](body-codec.md), [delivery cost](delivery-cost.md), [SDK design](sdk-design.md), [SDK distribution](sdk-distribution.md) |
| Storage | [kernel storage](kernel-storage.md), [RocksDB stores](rocksdb-stores.md), [segmented log](segmented-log.md), [state write buffer](state-write-buffer.md), [bounded scans](bounded-scans.md), [scrub and repair](scrub-and-repair.md) |
| Replication | [raft without ticks](raft-without-ticks.md), [recovery rule](recovery-rule.md), [replica membership](replica-membership.md), [replica moves](replica-moves.md), [replica count](replica-count.md), [adaptive batching](adaptive-batching.md), [bounded entries](bounded-entries.md) |
| Node and cluster | [node threads](node-threads.md), [node memory](node-memory.md), [cache budget](cache-budget.md), [allocator](allocator.md), [repeated runs](repeated-runs.md), [liveness and routing](liveness-and-routing.md), [placement and map distribution](placement-and-map-distribution.md) |
| Faults | [failover time](failover-time.md), [starved leaders](starved-leaders.md), [degraded machines](degraded-machines.md), [rolling restarts](rolling-restarts.md), [founding](founding.md), [lost shards](lost-shards.md), [election livelock](election-livelock.md), [stall detection](stall-detection.md) |
| Clients | [client resending](client-resending.md), [client coalescing](client-coalescing.md), [session placement](session-placement.md), [session fencing](session-fencing.md), [idempotency keys](idempotency-keys.md), [HTTP API](http-api.md), [sequential requests](sequential-requests.md), [interface costs](interface-costs.md) |
| Operations | [backup](backup.md), [recount](recount.md), [audit log](audit-log.md), [operator tools](operator-tools.md), [dashboard](dashboard.md) |
| Benchmark method | [load generator](load-generator.md), [settlement workload](settlement-workload.md), [history checker](history-checker.md), [roofline](roofline.md) |
| Benchmark results | [baseline](baseline.md), [headline runs](headline-runs.md), [cost of safety](cost-of-safety.md), [Restate comparison](restate-comparison.md), [scaling out](scaling-out.md), [headroom](headroom.md), [hot nodes](hot-nodes.md), [thousand machines](thousand-machines.md) |
| Testing | [simulation](simulation.md), [fuzzing](fuzzing.md), [planted bugs](planted-bugs.md), [local clusters](local-clusters.md) |
| Reviews | [audit](audit.md), [node review](node-review.md), [speed change review](speed-change-review.md), [code structure](code-structure.md) |
