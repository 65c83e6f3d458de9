# Independent audit

Four audits asked whether what clients see under faults matches what the documents promise. Each was made by a model that
wrote none of the code and fixed none of it. The project's checker was written with the product, so it was not accepted as
the only evidence. A [fifth](#fifth-audit) covers release 0.2.

| Audit | Runs | Commits | Machines | Messages/s |
|---|---|---|---|---|
| First | 1 to 5 | 6e083da to d172551 | 5 | 3,000 |
| Second, after the fixes | 6 to 9 | 23cba45, afd6110 and finally 6dfad3f | 24 | 25,000, and overload |
| Third, after further features | 10 to 15 | c2f70d4, d8dee3f and finally 1bbc895 | 9 | 10,000 |
| Fourth, after the work on speed and repairs | 16 and 17 | 13711bc; locally also e4b9bd9, 5ebd915 and finally **f410a50** | 9 | 10,000 |

Within the documented tolerance, no run lost or repeated a message, reused a name or showed a false
termination. The first audit found one loss of messages beyond that tolerance, and ten other [defects](#findings). The
second found two more, which only cause delays. The third found eight. In the worst, since fixed, a temporary shortage of disk
space turned acknowledged messages into dead letters, which later messages overtook. The fourth found two defects in
`replace-shards`, both fixed, and two kinds of slow recovery, both open.

## Promises

| Promise | Source | Evidence |
|---|---|---|
| G1, G5: saved once acknowledged; delivered once and in order, across upgrades too | guarantees | Each reply equals the entry at its index in the callee's final log. Numbered messages between components have no gap. |
| G2: no name is reused | guarantees | Each holder logs its local name for every object that passes through it. |
| G3: only the upgraded decider's promises are rejected, with the ended incarnation | guarantees, upgrades | Calls held for 3 s, with durable and ordinary resolvers, against the decider's incarnation at both ends. |
| G4: an upgrade is atomic and gets one answer | guarantees, upgrades | Every entry has its incarnation and version. Messages from a failed `start` or a dry run never arrive. |
| G6: only termination gives a proof, and after the final messages | guarantees | Mutual monitors never fire. Short-lived children send a message and exit. |
| G7: only given references work | guarantees | Forged names from sessions and from components. |
| An error or trap rolls back; a timer fires once; a send to a promise keeps its order | sdk, guarantees | One kind of call for each. |
| A held object is not freed; a transient one is `Abandoned` after an upgrade | upgrades | An object passes through three shards and is called 3 s later. `vatwork recount` on backups. |
| An idempotency key runs once, and each repeat gets its outcome | http-api | Resends at other nodes, and random repeats of earlier keys. |
| Any number of crashes and partitions, or one lost disk, loses nothing; no clock matters | replication | All of the above under the faults below. |
| A failed disk stops its node cleanly; a slow one does not slow the majority | deployment, replication | Exit codes and latency per shard. |
| Serving in 1.5 s and normal p99 in 10 s after losing a leader's machine | project target | [Times](#times). |
| Tokens grant only their names; bad input gets a clear error and stops no node | access-control, http-api, cli | About 120 requests and commands. |
| A runaway component is throttled | limits | Components that loop, recurse, allocate, and multiply messages or timers. |
| A refused call never takes effect, and the others keep their order | client, python, http-api | Every outcome of three overloading clients, against the callee's log. |
| Each waiter gets exactly one rejection | upgrades | A count of handler runs for each of 180,000 promises. |
| Promises that wait in a cycle are rejected, and no others | sdk | Cycles of 2 to 5 promises, and chains of 8 that stay open for 3 s, across shards. |
| A timer is never early, whatever the clocks do | operations | The client's monotonic time for calls that a timer of 3 s answers. |
| An upgrade depends on no compiling node and no file of machine code | upgrades | [Local scenarios](#third-audit). |
| A backup is a consistent cut with everything that was acknowledged | backup | The witness check on the restored cluster. |
| Replacing lost shards gives no proof, and keeps the others' data | operations | The surviving witnesses' logs, and a recount. |
| A shortage of disk space changes no message's outcome | limits | The witness check while another program fills the disks. |
| A node can be stopped while every shard is healthy | operations | Stopping one as soon as the status allows. |
| A collection holds what was committed, whatever the caches evict | sdk | Each result of random operations, against a model in the client. |
| A holder has one name for each object | guarantees | Batches of 40 objects reach a component by two routes, and return to their owner. |
| Promises whose values contain each other are freed, but not while one is held | limits | Two references traverse each ring from shard to shard. A recount follows. |
| A starved node hands its leaderships over, and a backup survives that | control-plane, backup | Leaders before and after the fault; recounts and restores of backups taken during it. |
| A cluster forms without a founder, and no shard forms twice | deployment, control-plane | [Local scenarios](#fourth-audit). |
| A stale replica's one-way messages become dead letters, even if its replacement is interrupted | operations | A count of the messages queued for a suspended component. |
| A node's own key recovers an operator token | access-control | The right key, another node's key, and no quorum. |
| A rollout upgrades no component twice | rollouts | Each incarnation, and the audit log. |

## Method

A separate *witness* component appends every delivery to a durable log. One ran in each of ten shards. A Python client
sent them about 140 HTTP calls per second, upgraded one about every 2 s, and recorded each request and reply. A Python
check then compared that record with the final logs. These three are not in the repository.

The check was tried on nine corrupted records. It missed one, because it did not compare a call's logged kind with the
one sent. It was corrected before the runs below.

The machines had 2 cores (AMD EPYC, joined by tunnels that use those cores), and the nodes had default settings. A power
loss discarded unsynced writes. A *silent* loss isolated the machine first, so that no connection was reset.

### First audit

`vatwork bench settlement --scale 0.25 --rate 3000 --threads 1` ran beside the witnesses.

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

### Second audit

It used the same witnesses and check, beside `vatwork bench settlement --scale 1 --rate 25000 --threads 3` on a machine
of 8 cores. The builds had no LTO. Each run was made once.

| Run | Commit | Faults | Benchmark calls | Witness calls | Witness check | Project's checker |
|---|---|---|---|---|---|---|
| 6 | 23cba45 | Three silent losses; power loss of the hub's leader during its rejections; 20 IOPS on a leader; clocks off by ±2 days on 16 machines for 10 s; a rolling restart; power loss of all nodes | 4,050,302 | 32,064 | Finding 12 only | Passed |
| 7 | afd6110 | Two silent losses of the hub's leader, the second between the upgrade's request and its switch, and long enough to move its replica; a wiped leader; power loss of all nodes | 2,847,913 | 21,617 | Passed | Passed |
| 8 | afd6110 | Overload by `chain --rate 1500000` instead of `settlement`; power loss of one node, then of all | 1,907,029 | 6,098 | Passed | Passed |
| 9 | 6dfad3f | Silent loss of the control leader; power loss of the hub's leader during its rejections; a partition through every replica group; power loss of all nodes | 2,250,206 | 15,624 | Passed | Passed |

Each hub upgrade caused exactly 200,000 rejections and 200,000 retries. Recounts of 9 million rows after runs 7 and 9 found no
mismatch. Run 8 served 108,000 messages/s and answered every call that was sent, the slowest after 124 s.

Two further runs used local processes and the witnesses alone. Both passed.

- At 23cba45, with five replicas and 5,695 calls, two nodes at a time were killed, paused, wiped or rolled back, the last
  two also during a restart of all nodes. A shard answered with two nodes down, and waited with three.
- At 6dfad3f, with 6,785 calls, the first audit's disk faults were repeated, followed by a backup, a recount and a restore.

### Third audit

It added cycles, chains and timed calls to the witnesses, beside `vatwork bench settlement --scale 1 --rate 10000 --threads 2`.
Each run was made once. Of two more corrupted records the check missed one, because it ignored the timers of the new calls.
After the correction, the records of runs 10, 12 and 14 passed again.

| Run | Commit | Faults | Witness calls | Witness check | Project's checker |
|---|---|---|---|---|---|
| 10 | c2f70d4 | Power loss of the hub's leader during its clean-up, then of all nodes; a partition; a rolled-back and a wiped disk; 20 IOPS; clocks off by ±2 days; a rolling restart | 31,749 | Passed | Passed |
| 11 | c2f70d4 | One full disk; 900 MB free on three more for 8 s, then none | 8,551 | **Failed:** finding 19 | Not run |
| 12 | c2f70d4 | Power loss of the compiling node as the hub upgrade began, then of the hub's leader; a backup; rolling restarts | 16,620 | Passed | Passed |
| 13 | d8dee3f | During the hub's rejections, 900 MB free on all machines for 22 s, and none on three | 9,135 | Failed: finding 21 only | Passed |
| 14 | 1bbc895 | Those of run 10, with the hub's leader lost during its rejections; a silent loss; a backup | 33,176 | Passed | Passed |
| 15 | 1bbc895 | Silent loss of the hub's leader as its upgrade began; then the disk faults of run 13 | 14,028 | Failed: finding 21 only | Passed |

Each hub upgrade caused exactly 200,000 rejections and 200,000 retries. A recount of the 11.7 million rows of run 14's backup found no mismatch.

These scenarios used local processes. The figures are for 1bbc895.

| Scenario | Result |
|---|---|
| Five Rust sessions offer 12,000 slow calls/s; leaders are killed or paused seven times | 49,293 were delivered once and in order. None of the 430,710 refused ones was. |
| The same with 80 HTTP connections and the Python client, and six faults | 11,846 answered calls ran once. None of the 13,535 refused ones ran. |
| Two upgrades and a termination reject 60,000 promises each; leaders are killed ten times meanwhile | One rejection each, of the right kind and incarnation. The same after restoring a backup taken during the second sweep. |
| Each node is killed or paused during an upgrade to a module of over 2 MiB; every file of machine code is damaged; certificates are renewed; a node is starved, one wiped and one rolled back | The witness check passed, and again after a restore during which a node was killed. |
| Two of five nodes are lost; four shards are forced to recover, and the two stale ones replaced | No proof, no reused name and no recount mismatch. All 221 watched promises settled once. Naming a serving shard was refused. |
| 55,000 sessions open in a witness's shard, enough to evict its name counter twice | The witness check passed. |
| 30 commands and requests with each of four kinds of token | Only what the documents grant succeeded. |

### Fourth audit

It added the collection model, batches of objects, rings of values and forged names to the witnesses, and made any dead letter a
violation. The check failed on all of seven corrupted records. It also failed on 5cfd742, for exactly the defects known at that commit:
finding 21, and the leaked rings. The build of 13711bc was profile-guided. The load was that of the third audit, and each run was made once.

| Run | Faults | Witness calls | Checker's events | Both checks |
|---|---|---|---|---|
| 16 | Silent loss of the hub's leader during its rejections, and later of another leader; power loss of one node, then of all; a pause; a wiped disk; a partition of 3 nodes from 6; one-way partitions in each direction | 21,044 | 3,150,303 | Passed |
| 17 | The two silent losses and one of the one-way partitions again | 11,005 | 2,563,845 | Passed |

Each hub upgrade caused exactly 200,000 rejections and 200,000 retries. Across 140 upgrades of witnesses, none of 15,580 logged names
was reused, all 318 interrupted calls got `Upgraded` with the right incarnation, and no monitor fired. All 795,899 collection operations
matched the model. A recount of the 9.3 million rows left by run 16 found no mismatch and no leaked cycle.

All 26 local scenarios passed at 13711bc. Their complete witness checks cover 39,237 calls and 211 upgrades.

| Scenario | Result |
|---|---|
| 13 kinds of fault in random order: on one of three nodes, with a row cache of 1 MiB; and on two of five at a time, with five replicas | The witness check passed. Nodes that were stopped for 70% of the time, or whose packets were delayed by 150 ms, lost all their leaderships. |
| Eight backups at 1 MiB/s during those faults, and one during a drain | All completed. The three that were restored passed the witness check. |
| Collections of up to 14,556 rows with runs of up to 2,500 deletions, across eight leader restarts | 338,163 operations matched the model. |
| One of 3, 5 or 20 founders is missing | The cluster formed in 11 to 27 s. The first two needed `vouch`, as documented. |
| That founder starts while one peer is paused and the other has a new disk | Their shards waited. After `force-recover` from the paused peer, every log was intact. |
| A follower, then every node, is short of disk space; then one disk is full | No spawn failed, and there was no dead letter. |
| `replace-shards` names a serving shard, or is killed before or after it deletes the stale replica | Each of 20 or 80 queued messages was counted once among the dead letters. |
| `chain --rate 400000` overloads the witnesses' shards, with four leader faults | Both checks passed. |
| The third audit's overloading clients | 169,638 calls ran once. None of the 341,587 refused ones ran. |
| A rollout and rollback of 40 components, and ten redeliveries of 60 dead letters, across 14 leader kills | One upgrade and one audit record each. The dead letters kept their number and order. |
| A component upgrades another 200 times, adding 500 KB each time to a quota of 8 MiB | 18 committed, and an operator's upgrade still worked. |
| `token recover` | It worked after the control leader was killed, and failed with another node's key or without a quorum. |
| The third audit's other scenarios; `settlement` and `chain` with all five kinds of fault | Passed. |

Three fixes of simulator failures followed: 06338da, 875fdcb and f410a50. All 26 scenarios passed again at **f410a50**, with 39,432 witness
calls, 215 upgrades and 1,021,416 collection operations. No scenario reproduces those three failures, so this shows only that the fixes broke
nothing else that is checked here. That commit did not run on separate machines.

## Times

Each figure is the longest wait of a call that was due within 0.5 s of the stall's start, as the benchmark reports it.
A normal p99 is at most twice the run's median one, which is lenient in a run with many faults.

### At 10,000 messages/s, on 13711bc

The witnesses' load was heavier than in the third audit, so the two tables do not compare the commits. The busiest node used 89 to 94% of its cores.

| Fault | Run | Time to serve, s | To normal p99, s |
|---|---|---|---|
| The hub's leader is lost silently during its rejections | 16, 17 | below the stall threshold | not reported |
| Another leader's machine is lost silently | 16, 17 | **1.53, 2.08** | 1.53, 2.10 |
| A leader loses power | 16 | **1.54** | 1.54 |
| A leader is paused for 3 s | 16 | 1.20 | 1.20 |
| A leader restarts with an empty disk | 16 | 1.43 | 1.43 |
| A leader cannot send for 4 s | 16 | 1.02 | 1.20 |
| A leader cannot receive for 4 s; for 7 s | 16; 17 | 4.03; 1.14 | not before the next stall; 1.20 |
| A partition of 3 nodes from 6 for 4 s; its end | 16 | 2.01; 1.82 | the same |
| Every node loses power for about 1 s | 16 | 4.79 | 5.70 |

When the hub's leader was lost, its callers had a worst 1-second p99 of 0.79 and 0.73 s. Their slowest call in run 17 took 0.74 s.

### At 10,000 messages/s, on 1bbc895

| Fault | Run | Time to serve, s | To normal p99, s | Slowest witness call, s |
|---|---|---|---|---|
| A leader's machine is lost silently | 14 | 1.19 | 1.19 | 0.92 |
| The hub's leader is lost silently as its upgrade begins | 15 | 0.80 | 0.80 | 0.31 |
| The hub's leader loses power during its rejections | 14 | no stall | no stall | 0.28 |
| A partition of 3 nodes from 6, for about 5 s | 14 | 1.03 | 1.20 | 1.07 |
| Every node loses power for about 1 s | 14 | 3.75 | 3.75 | 2.87 |
| The hub's leader restarts with an empty disk; another leader with a disk 37 s old | 14 | no stall | no stall | 0.08; 0.10 |
| 20 IOPS on a leader; clock skew; a rolling restart | 14 | no stall | no stall | 0.05; 0.15; 0.22 |
| Every disk is short of space for 22 s | 15 | 24.5 | 27.4 | 23.3 |

The benchmark reports a stall only above both 200 ms and ten times the median p99. The hub's callers had a worst 1-second p99
of 0.48 s during the upgrade in which its leader lost power. Trades had one of 0.36 s in the period with the rolling restart.
Run 10's partition left one shard's majority out of the clients' reach, so its callers waited 5.65 s.

### At 25,000 messages/s

| Fault | Run | Time to serve, s | To normal p99, s |
|---|---|---|---|
| A leader's machine is lost silently | 6, 6, 6, 9 | 1.12, 1.04, 1.06, 1.03 | the same |
| The hub's leader is lost silently: before the upgrade; during it | 7 | 1.07; 0.79 | 1.10; 0.90 |
| The hub's leader loses power during its rejections | 6, 9 | 0.78, 0.89 | 0.90, 0.89 |
| A leader is killed and restarts with an empty disk | 7 | 1.35 | 1.35 |
| A partition of 11 nodes from 13, for about 5 s | 9 | 6.25 | 6.25 |
| Every node loses power for about 1 s | 6, 7, 9 | 4.14, 4.12, 3.95 | after the run's end, 4.30, 4.00 |

All nine losses of a leader meet both targets. During the partition, a trade that needs both sides has to wait; the slowest
witness call took 1.6 s. The slow disk, the clock skew and the rolling restart of 24 nodes caused no reported stall, and
their slowest witness calls took 94, 52 and 176 ms.

### At 3,000 messages/s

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
Both targets are met at this load.
The slow disk raised the median of the shards that its node led from 11 to at most 22 ms, and no call took over 60 ms. The
clock jumps caused no stall. The destroyed machine's replicas were rebuilt within 27 s.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 4 | High | After `force-recover` from a replica that lacked one exchange, *new* acknowledged messages were lost in both directions, and the shard looked healthy. | Fixed and rechecked: the shard now refuses to serve. Only a restore ends that. |
| 8 | High | A restarted node took its leaderships back with no module compiled. Stalls lasted 4 s in a rolling restart, and 6.2 s after a pause, which matches an earlier unexplained one. | Fixed in three steps, because rechecks found unsynced files of compiled code and [shorter stalls](rolling-restarts.md). None of the 24 restarts in run 6 stalled. |
| 1 | Medium | Of two concurrent requests with one idempotency key, the first got no answer in 20 s. | Fixed and rechecked. |
| 5 | Medium | Timers escaped the sender quota, which also ignored sizes. A queue grew by 23,000 timers, or 160 messages of 500 KB, per second. | Fixed by the [storage quota](storage-quota.md). At afd6110, a quota of 1 MiB stopped four kinds of runaway component. The default is 16 GiB for each component, so it does not protect a smaller disk. |
| 7 | Medium | Each leader change restarted the retention of every idempotency key. Found by reading. | Fixed. At 23cba45, a key with a retention of 30 s expired after 51 s, with its leader killed at 18 and 36 s. |
| 11 | Medium | A resent session close failed with `UnknownSession`: 26 of 12,542 across three leader crashes. It is the likely cause of run 3's incomplete history. | Fixed. At 23cba45, none of 14,076 HTTP closes failed across three crashes. A partial fix had left only 7 in 52,078, so that sample is small. Runs 6 to 9 completed. |
| 2 | Low | A waiting call did not keep a session with a short idle timeout open. | Fixed and rechecked. |
| 3 | Low | A panic message could forge a line of the CLI's output. Promises that follow each other in a cycle never settled. | Both are fixed and rechecked. Run 14 rejected all 2,353 [cycles](promise-cycles.md) and none of 2,394 chains. |
| 6 | Low | No workload gives the checker evidence of order between components, or samples of durable state. It accepts an unexplained rejection, and the fulfilment of an orphaned promise. | Since these runs, `chain` supplies the first and `settlement` the second. |
| 9 | Low | `cluster status --timeout 5` printed no status while a machine was silent. | Fixed and rechecked at 23cba45. |
| 10 | Low | A command failed at once if no node accepted its first connection, despite `--timeout`. Three upgrades failed so, with no effect. | It now retries for 3 s, as documented. Rechecked at 23cba45. |
| 12 | Low | In run 6, 45 timers of 3 s had not fired when the check ran, so it failed. The 18 that were traced had been set just before a clock that was two days ahead was corrected. | After all clocks were advanced by two days, each timer fired once and the unchanged check passed. Since fixed by [service time](timers.md): in run 14, the 848 timed calls took 3.006 to 8.05 s. |
| 13 | Low | Run 7 had two stalls, of 1.07 and 0.96 s, with no fault at that time. Each began within 0.3 s of a snapshot for a replica move. No witness's shard was affected. | Since [reproduced and fixed](replica-moves.md): the successor had not compiled its modules. |
| 19 | High | With under 1 GiB free on a majority, the quota was 0, and every delivery that grew its component trapped. Run 11 had 688 dead letters, 26 gaps in numbered messages, and promises that never settled. | Fixed in 32999a5: the delivery [waits](disk-limits.md). Runs 13 and 15 had no dead letter. |
| 17 | Medium | `cluster status` reported a shard as healthy while a wiped replica was still a learner. Stopping another node then, as the manual allowed, stopped the shard in 4 of 4 tries. | Fixed in 58afc81. It served in 4 of 4. |
| 16 | Low | A monitoring token could open sessions, which count toward no quota. | Fixed in 82561da and rechecked. |
| 18 | Low | Each new leader queued another second of an overload. With a fault about every 5 s, accepted calls took 19 s at the median. | Fixed in 3fbc417: 0.09 to 0.12 s. The first second's calls still waited up to 10.5 s, as documented. |
| 21 | Low | One nearly full follower fails components' spawns into its shards, and by reading also pauses a growing component of over 512 MiB. The witness check counts a failed spawn as a violation: one in run 13, and two in run 15. | Fixed in 59f9cee: spawns [wait](disk-limits.md). 981 spawns failed at 5cfd742, and none at 13711bc. |
| 22 | Medium | A refused `replace-shards` that also named a serving shard had already deleted the stale replicas. The corrected command reported none of 20 queued messages. A code review found it independently. | Fixed in b1b0ab8 and rechecked. |
| 23 | Low | After `replace-shards` was killed, `cluster status` showed the shard as degraded although it answered no call, in 5 of 5 tries at 5ebd915. | Already fixed in 1e3ed35, and rechecked. |
| 24 | Medium | Three losses of a leader other than the hub's missed the target of 1.5 s. The new leaders were elected within 0.9 s. | Open. Each time, one busy node took over both of the lost node's shards, which is the probable cause. |
| 25 | Low | In run 16, some calls waited out a one-way partition of 4 s, although new leaders were elected within 1 s. A stall of 1.8 s followed the failback. | Open and unexplained. Neither recurred in run 17. |
| 14, 15, 20 | Low | An outdated statement on limits, a missing section on compilation, and references to four missing journal pages. | Fixed in the manual and the journal. |

## Changed tests

The second audit read the changes to existing fault tests and oracles in 8a669c4, ab44a7d, 111ce5d, 7277169, 907dad6,
b924b9d, ef68069, eec27c0, 517b1cb, ea6bf20 and 877f868, and accepted all of them. [An earlier review](speed-change-review.md)
covers the others. Four permit something new:

| Commit | Change | Why it is acceptable |
|---|---|---|
| 111ce5d | A message to a full promise queue may be refused | The workload avoided that case before. The message must not be acknowledged, stored or delivered. The model counts all messages ever sent to the promise, so it could miss an early refusal. |
| eec27c0 | Rows of `charges` may remain at the end | Only with a promise cycle, and each total is recounted exactly. |
| ea6bf20 | The operator may add a node during the last wait | Only while there are fewer eligible nodes than replicas. |
| 877f868 | The final checks wait until no delivery occurs between two idle checks | The old condition could hold before a commit. The checks, seeds and timeout are the same. |

The third audit accepted the four tests that 32999a5 changed. They expected the trap of finding 19. They keep their bounds on
free space, and now require that nothing traps.

The fourth audit accepted the changes to tests in 613c124, c563496, 1e3ed35 and 79d179a. The last drops a lower bound on a plan's number
of steps, so the test no longer notices if its dead letters fit in one chunk. It still counts them after every interruption.
The last three fixes only add tests, and change neither the simulator nor the checker.

## Wrong guesses and limits

- An HTTP call that returns another component's root looked able to release that root in the shared session. It does not.
- A cluster that never formed looked like a bootstrap bug. The audit had wiped the nodes a moment apart, so they learned
  the old map from the last one and correctly waited.
- Reading recovery, channels, the upgrade switch, proofs, reference counts, the write buffer, the segmented log and the
  write barrier found nothing within the tolerance.
- Run 6's failed check looked like lost timers. They were only late: finding 12.
- Run 8 looked stuck for a minute after its load had ended. It was still answering the generator's backlog.
- The slow disk, clock skew, rolling restart, overload and five replicas were not repeated on 6dfad3f.
- A local cluster that stayed unavailable after a restart looked like a recovery bug. The audit had started a node before
  its previous process had released the data directory.
- Three stalls at c2f70d4 are unexplained: 0.58 s in run 10's rolling restart, and 0.98 and 0.92 s during run 12's rejections
  and its wave of upgrades. Run 14 had none like them.
- Not repeated on 1bbc895: more than 9 machines or 10,000 messages/s, five replicas, one-way partitions, damaged store files and the
  bad-input requests. Overload, restore and shard replacement ran only on local processes.
- A cluster that stayed unavailable after its last founder started looked like a formation bug. The audit had also wiped a peer,
  which made two faults among three replicas.
- Not repeated on 13711bc: more than 9 machines, slow disks, clock skew, damaged store files and the bad-input requests. Its local
  scenarios kill processes, so they lose no unsynced write.
- Not tried: forcing a [survivor that has diverged](lost-shards.md#a-survivor-that-has-diverged), a rollout that halts, expired certificates,
  a component that fills a real disk by itself, names from uncommitted transactions, and torn sectors.

## Two fixes after the third audit

Another model that wrote none of the code read 8ce7ca3 and 2d8c3eb, and repeated the affected checks on local processes. It found no violation.

| Check | Record |
|---|---|
| `settlement` with all five kinds of fault | 283,126 events |
| Overload across 21 leader faults | 125,112 calls delivered once and in order. None of 1,314,649 refused calls was delivered. |
| The same by HTTP, across six faults | 11,622 delivered once, and none of 12,671 refused. None of 46 with an unknown outcome was repeated. |
| Rejections across 11 leader kills | 180,000 for 180,000 waiters |
| Failures of the compiling node | Ten upgrades |

## Fifth audit

A model that wrote none of the code listed the promises of release 0.2 from the manual, and added scenarios for them to [the harness](../../audit/README.md).
All runs used development builds on one machine of 32 cores, mostly at a load average of 100 to 280. They say nothing about latency.

| Commit | Scenarios | Operations | Faults | Violations |
|---|---|---|---|---|
| f2f2cc0 | The 13 earlier ones of `safety` | 183,558 | 241 | None |
| f2f2cc0 | The 13 new ones of `safety` and `clients` | 73,552 | 151 | None, but finding 26 |
| a0fd666 | `clients` | 11,702 | 35 | None |
| a0fd666 | The new ones of `safety`, and `planted`, with seed 2 | 84,877 | 135 | None |
| a0fd666 | `large-commit-on-slow-nodes` | | 1 | Finding 26 |
| 11830eb | Both of large commits, `flapping`, `upgrade-crash` and five of `clients`, on an idle machine | 49,089 | 100 | None |
| 11830eb | `release-upgrade`, now with Python sessions across the step | 6,359 | 7 | Finding 28 |

| Promise | Scenario | Evidence at f2f2cc0 |
|---|---|---|
| A timer runs after every message saved before it was due | `deadlines`, and every scenario with the recorders' load | 2,710 messages were queued before a timer was due, and then met kills, pauses and upgrades. Release 0.1 fails for each of three timers. |
| An added field survives a rollback | `added-fields` | Fields at the top of a record, nested, and in the root; a reference; a collection. Six rollbacks, with rewrites and `migrate` in both versions, and a fault during each step. |
| Sequential HTTP requests keep their order | `http-order-failover` | Three nodes, two tokens, a session in each shard, with and without keys. Release 0.1 has 112 violations in 123 messages. |
| A session's previous process is fenced | `zombie-process` | Ten processes were stopped with calls in flight, and continued after a takeover and another failover. Each got `SessionFencedError`, and its delivered calls were a prefix. |
| `outcome_unknown` is true if the call took effect | `outcome-unknown` | 160 failed calls had taken effect, by HTTP, an HTTP session, Python and the command line. None claimed otherwise. No failure in that run was definite. |
| A restore changes the generation, and its hook runs once and first | `restore-hook` | One archive restored twice, and a restored cluster's archive once, with crashes. Idle components ran the hook too. |
| A large write set commits whole and once | `large-commits` | About 28 MB, or 120,000 rows. Eight of 12 faults came before the answer. |
| `terminate --tree` ends all descendants and nothing else | `tree-termination` | 2,661 components in eight growing trees with orphans. Every command met a fault. |
| The replica count changes under load | `replica-count-changes` | From 3 to 5, 2, 4, 1 and 3, each with a fault, and then an empty disk. |
| Data of 0.1 opens whole | `release-upgrade` | 0.1 was killed under load just after an upgrade with 12,000 waiters, and 0.2 three times as it started. Keys, an HTTP session, references and timers held. |

| | Severity | Finding | State |
|---|---|---|---|
| 26 | High | A delivery within the limits can livelock slow nodes. Writing 120,000 rows took 0.4 to 0.8 s of CPU and 1 to 3 s in all, in one step of the main thread (`--core-count 2`). The node lost all its leaderships, the control group's too, before the entry committed, and each new leader ran the message again. That lasted about 90 s in `large-commits`. On nodes throttled to a quarter of their speed it needs no other fault, and had not ended after 120 s. Nothing was lost. | A release build of 0.1 does the same. Since [longer timeouts after false suspicions](election-livelock.md), the throttled scenario ends in 22 s, with five leaders of the control group. That is one run. |
| 27 | Low | The Python client of 0.2 cannot open a session in 0.1: it sends `take_over`, and reports a protocol violation. | Fixed by 11830eb, and rechecked. |
| 28 | Medium | A session that the Python client of 0.2 opened in 0.1 is fenced once the nodes run 0.2, although no other process exists: both sessions, 1,644 calls. The probable cause is that the converted session has no owner, while the client sends its `process`. Nothing was lost or repeated. | Fixed: a client that finds a 0.1 node sends no process ID in that session. |

Two failures were the new scenarios' own, and were corrected before they were committed. A successor that started while all nodes were down got the documented
`UnreachableError`, so its predecessor was never fenced; it now retries. A key whose first outcome came from 0.1 was repeated with the added field
`outcome_unknown`; such a repeat is now compared on the first response's fields. The recorders are now connected by HTTP, because of finding 27.

Not tried: declared migration steps and refused upgrades under faults, fencing and `outcome_unknown` in the Rust client, token rotation, the generation after
`force-recover`, partitions in the new scenarios, and more than one machine.
