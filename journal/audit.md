# Independent audit

This is an independent audit by a model that wrote none of the code and fixed none of it. The question was whether what
clients see under faults matches what the documents promise. The project's checker was written with the product, so it
was not accepted as the only evidence.

Within the documented tolerance, no run lost, repeated or reordered a message, reused a name or showed a false
termination. The audit found one loss of messages beyond that tolerance, and ten other [defects](#findings).

## Promises

| Promise | Source | Evidence |
|---|---|---|
| G1, G5: saved once acknowledged; delivered once and in order, across upgrades too | guarantees | Each reply equals the entry at its index in the callee's final log. Numbered messages between components have no gap. |
| G2: no name is reused | guarantees | Each holder logs its local name for every object that passes through it. |
| G3: only the upgraded decider's promises are rejected, with the ended incarnation | guarantees, upgrades | Calls held for 3 s, with durable and ordinary resolvers, against the decider's incarnation at both ends. |
| G4: an upgrade is atomic and gets one answer | guarantees, upgrades | Every entry has its incarnation and version. Messages from a failed `start` or a dry run never arrive. |
| G6: only termination gives a proof, and after the final messages | guarantees | Mutual monitors never fire. Short-lived children send a message and exit. |
| G7: only given references work | guarantees | Forged names from sessions. |
| An error or trap rolls back; a timer fires once; a send to a promise keeps its order | sdk, guarantees | One kind of call for each. |
| A held object is not freed; a transient one is `Abandoned` after an upgrade | upgrades | An object passes through three shards and is called 3 s later. `vatwork recount` on backups. |
| An idempotency key runs once, and each repeat gets its outcome | http-api | Resends at other nodes, and random repeats of earlier keys. |
| Any number of crashes and partitions, or one lost disk, loses nothing; no clock matters | replication | All of the above under the faults below. |
| A failed disk stops its node cleanly; a slow one does not slow the majority | deployment, replication | Exit codes and latency per shard. |
| Serving in 1.5 s and normal p99 in 10 s after losing a leader's machine | project target | [Times](#times). |
| Tokens grant only their names; bad input gets a clear error and stops no node | access-control, http-api, cli | About 120 requests and commands. |
| A runaway component is throttled | limits | Components that loop, recurse, allocate, and multiply messages or timers. |

## Method

A separate *witness* component appends every delivery to a durable log. One ran in each of ten shards. A Python client
sent them about 140 HTTP calls per second, upgraded one about every 2 s, and recorded each request and reply. A Python
check then compared that record with the final logs. These three are not in the repository.

The check was tried on nine corrupted records. It missed one, because it did not compare a call's logged kind with the
one sent. It was corrected before the runs below.

The fault runs used five machines of 2 cores (AMD EPYC, joined by tunnels that use those cores), default settings, and
`vatwork bench settlement --scale 0.25 --rate 3000 --threads 1` beside the witnesses. A power loss discarded unsynced writes.

| Run | Commit | Faults | Witness calls | Witness check | Project's checker |
|---|---|---|---|---|---|
| 1 | 6e083da | Power loss during formation; three silent machine losses; power loss of the hub's leader with 47,341 rejections pending; three power losses of all nodes, one during recovery; a 2/3 partition; one-way partitions in each direction; a rolling restart; two pauses | 31,461 | Finding 10 only | Passed |
| 2 | b70f489, with the segmented log | Six power losses of all nodes: two around formation, one as a table file was created, one during snapshots to a wiped node; 20 IOPS on the hub's follower, then its leader; clock jumps of up to ±2 days; a full disk while the hub's leader was drained | 24,054 | Finding 10 only | Passed |
| 3 | b70f489 | Three silent machine losses; two one-way partitions; then, with witnesses, a machine destroyed and replaced | 13,763 | Passed | Incomplete: finding 11 |
| 4 | 4bfa124 before its rebase | Two rolling restarts; power loss of the hub's leader during the upgrade; three of all nodes; a crash, restart and pause | 18,870 | Passed | Passed |
| 5 | 01ca587 | A pause; a wipe; three power losses of all nodes, one during the hub upgrade; a rolling restart | 16,119 | Passed | Passed |

Four further runs, at f4db1e9, b70f489, 01ca587 and d172551, used three local processes and the witnesses alone.
They wiped and rolled back a disk, alone and during a restart of all nodes, rolled back only the log or only the state, and
overwrote bytes of each. All passed, and so did a recount of a backup taken under load. Each damaged table file stopped its node.

## Times

Each figure is the longest wait of a call that was due within 0.5 s of the stall's start, as the benchmark reports it.

| Fault | Run | Time to serve, s | To normal p99, s |
|---|---|---|---|
| A leader's machine is lost silently | 3 | 1.07, 1.02, 1.06 | 1.10, 1.02, 1.06 |
| The same, with the witnesses' load | 1 | 1.20; two others stayed below the stall threshold | 1.20 |
| A machine is destroyed | 3 | 0.99 | 0.99 |
| A one-way partition | 3 | 1.11, 1.11 | 1.11, 1.11 |
| The hub's leader loses power during the upgrade | 1, 4 | 1.34, 1.38 | 1.5, 1.5 |
| A drain, during which a full disk stops another node | 2 | 1.31, then 0.94 | 13 in all |
| Every node loses power for about 1 s | 1, 2 | 14.5, 14.3, 6.0, 7.7, 16.2 | up to 17.5 |
| The same, with compiled modules on disk | 4, 5 | 7.7, 10.0, 11.3, 10.3 | up to 13.2 |
| The same, after those files were synced by hand | 5 | 3.2, 2.8 | 3.2, 2.8 |

Run 3 has no complete verdict, so its times are only indicative; a recount of its 2.9 million rows found no mismatch.
Both targets are met at this load. Normal means at most twice the run's median, which is lenient in a run with many faults.
The slow disk raised the median of the shards that its node led from 11 to at most 22 ms, and no call took over 60 ms. The
clock jumps caused no stall. The destroyed machine's replicas were rebuilt within 27 s.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 4 | High | After `force-recover` from a replica that lacked one exchange, *new* acknowledged messages were lost in both directions, and the shard looked healthy. | Fixed and rechecked: the shard now refuses to serve. Only a restore ends that. |
| 8 | High | A restarted node took its leaderships back with no module compiled. Stalls lasted 4 s in a rolling restart, and 6.2 s after a pause, which matches an earlier unexplained one. | Those stalls are gone. Still open: a power loss empties recent files of compiled code, which are not synced. Two of 15 SIGTERM restarts stalled for 1.0 and 1.4 s, and a wiped node's return for 1.5 s; see [rolling restarts](rolling-restarts.md). |
| 1 | Medium | Of two concurrent requests with one idempotency key, the first got no answer in 20 s. | Fixed and rechecked. |
| 5 | Medium | Timers escaped the sender quota, which also ignored sizes. A queue grew by 23,000 timers, or 160 messages of 500 KB, per second. | Now 1,200 and 8. A [storage quota](storage-quota.md), added after these runs, stops the growth. |
| 7 | Medium | Each leader change restarted the retention of every idempotency key. Found by reading. | Fixed; not rechecked. |
| 11 | Medium | A resent session close failed with `UnknownSession`: 26 of 12,542 across three leader crashes. It is the likely cause of run 3's incomplete history. | Changed in the Rust client; not rechecked there. Open for HTTP: 7 of 52,078 at d172551. |
| 2 | Low | A waiting call did not keep a session with a short idle timeout open. | Fixed and rechecked. |
| 3 | Low | A panic message could forge a line of the CLI's output. Promises that follow each other in a cycle never settle. | The first is fixed and rechecked. The second is open. |
| 6 | Low | No workload gives the checker evidence of order between components, or samples of durable state. It accepts an unexplained rejection, and the fulfilment of an orphaned promise. | Since these runs, `chain` supplies the first and `settlement` the second. |
| 9 | Low | `cluster status --timeout 5` printed no status while a machine was silent. | Fixed; not rechecked. |
| 10 | Low | A command failed at once if no node accepted its first connection, despite `--timeout`. Three upgrades failed so, with no effect. | It now retries for 3 s, as documented. |

## Wrong guesses and limits

- An HTTP call that returns another component's root looked able to release that root in the shared session. It does not.
- A cluster that never formed looked like a bootstrap bug. The audit had wiped the nodes a moment apart, so they learned
  the old map from the last one and correctly waited.
- Reading recovery, channels, the upgrade switch, proofs, reference counts, the write buffer, the segmented log and the
  write barrier found nothing within the tolerance.
- Not tried: five replicas, peak load, overload, rollouts, the Python client, forged names from inside a component, names
  from uncommitted transactions, and torn sectors.
