# Simulating whole clusters

## Problem

The kernel, replication and the host each had a randomized test, and all passed. None could see a fault that needs two layers: the
kernel's test has one leader per shard at any time, and the others run no references or promises.

## How the checks learn what committed

A guest cannot know whether its delivery will commit, and the leader runs ahead of commit.

| Option | Assessment |
|---|---|
| Assertions inside the guest, as in the kernel's own random test | Sees order and fresh names. Cannot judge a rejection, or notice what never arrives |
| Read each component's history at the end | Only reasoned about. A terminated component has no state left, and a failure is far from its cause |
| Log a marker last in each delivery, and search the committed write sets for it | Chosen. Needs no hook in the kernel and no knowledge of its schema |

With the exact committed sequence, the guest only has to act and record, and a sequential model can predict every syscall result.
The model and the response checks take 3% of the CPU time. The same tap on applied write sets compares the replicas, which reports a
lost commit at the moment when it is overwritten. Rare paths are counted from the cores' existing log events.

## Bugs found

| Fault | Found | Fix |
|---|---|---|
| A terminated component's message to an unresolved promise was delivered after its proof | Reported from reading. 0 of 500 seeds by chance; 37 of 824 with a task that aims at it | See below |
| An upgrade's arguments could carry a proof ahead of queued final messages | While writing the model; confirmed by a scripted test | The upgrade is refused |
| A wall-clock jump, or a new leader with a fast clock, expired idempotency keys, and a resend ran twice | 10 of 483 seeds, once jumps exceeded the retention | Expiry also needs that much monotonic time without a jump |
| A shard added while two of three nodes were suspected was founded on one node. One rolled-back disk then lost it | 1 seed in about 16,000 | Creation waits for enough nodes |
| A deposed leader received frames about its successor's objects, and panicked | 1 of 14,000 | Frames carry the newest epoch that their sender has seen of the receiver. That misses references that travel by a third shard, so a segment is also dropped if it mentions a missing row |
| A redirected move forgot its first target, already a voter. The node could be removed, and the shard stopped at its next restart | 1 of 14,000 | The placement keeps that target until the move ends |
| After a power loss within 2 s of a join, no stored map listed a voter of the control group | 1 of 14,000 | A change of the node set is stored at once |
| A spawn into a forming shard stayed in the outbox when the shard was abandoned | 2 of 824 had a stuck outbox; a scripted test confirmed this cause | Such a shard is unknown to the `Spawner` |
| A module was stored for a component that had exited while it compiled | 2 of 824 | It is dropped |
| A removed replica on a rolled-back disk never learned of its removal | 1 of 25,000 | It also asks the target nodes |
| A kernel that waited for replication counted as its thread's backlog, so its neighbours spun on deferred segments | 1 of 25,000 | Only runnable kernels count. The simulator's busy-loop check is the only test |

## The late message of a terminated component

It can release funds wrongly. A contract sends one leg's `commit` to a reference and the other's to the promise of a look-up, then
exits. The second escrow sees the proof, refunds, and then gets `commit`. The alternatives were only reasoned about:

- Withhold the proof until the promise settles. A component could then prevent its own proof, even against its `Admin`, and two
  components that exit with calls to each other would deadlock.
- Withhold it for a timeout. The outcome of a trade would then depend on the length of a partition.
- Refuse the message once the proof exists. Chosen: the proof is final, and the message becomes a rejection or a dead letter.

Refusal alone would commit half of the example's delivery, so a delivery that both sends to an unresolved promise and exits now traps.
A termination in a later delivery can still cancel a waiting message; the SDK manual says to send such messages to references.

## A reverted move

About once in 70,000 seeds, a new leader with an outdated map moved its group back to the nodes that it had just left. The drained
node was then removed while it was a voter again, and after the next restart the shard waited for it for ever.

| Option | Assessment |
|---|---|
| Store only the map version in each membership, and ignore older targets | Only reasoned about. An outdated leader would have no target, so it could not finish the move |
| Store the target and its version | Chosen. A leader follows the newer of its own and the committed one |
| Also end a move only when the group has committed that version | Chosen. A move from A to B and back looked finished while the voters were still A, although a later leader could yet adopt B. Found by reasoning, confirmed by a scripted test |

A new target that changes no member now costs one log entry. A forced recovery of the control group can lose maps whose targets the
groups have recorded, so it gives every placement a new version. Each of the three parts has a test that fails without it.

## A full queue on a promise

A session was refused for ever, because the queue of a promise that never settles was full at the tiny limit of 8. We first took this
for ordinary backpressure and made the workload avoid it. That was wrong: a suspended component can be resumed, but a cycle of promises
never settles, and the refused sequence number blocks every later command of the session.

The call now gets a stored `Invalid` error, which consumes its number. The queue of a settled promise drains, so it still answers
`Overloaded`. The workload sends to promises under every limit again. 12 of 4,000 seeds reach the error, and the model checks that
enough other messages could have filled the queue, and that the refused one is neither stored nor delivered.

## Checking a restore

The restored cluster must behave as the original would have from the cut on. The first two options were only reasoned about.

| Option | Assessment |
|---|---|
| Recount the restored rows, and run new components beside them | Says nothing about the messages, promises and upgrades in flight |
| Stop the clients, take the cut, and keep the model | The cut would hold nothing in flight |
| Record the model's inputs, and replay those before the cut into a new model | Chosen. 525 of the first 866 restored cuts held a delivery that was due |

Each shard's rows are compared with the state after each committed write set, which both locates the cut and shows that it is a
real state. A command precedes the cut if that prefix wrote its result row; this is the one place where the simulator needs the schema.

## Backup, rollouts, expiry, quotas and load shedding

| Fault | Found | Fix |
|---|---|---|
| A node was down while a restore added a shard. The shard was abandoned with its ID, so no repetition could succeed | 2 of 840 restores | It waits for its founders during a restore. If one is destroyed, the restore needs a new cluster, as before |
| A session that had waited for a result expired up to 10 minutes late | 4 of the first 66 seeds | It is checked once in each idle timeout |
| Unsynced bytes were measured to 8 KiB. With a limit of 4 KiB, leaders handed over without end; the default is 64 MiB | 1 of 3,000, in which a key therefore never expired | The resolution follows the limit |
| One write set above `max_unsynced_bytes` counted as a stalled disk whenever the followers synced first. Each successor repeated the work and handed over too | 1 of 1,000, with 340 handovers and no progress | The sync must also be 0.5 s late. That seed then has 2 handovers |
| A dry run's module was never deleted after a change of leader | 3 of 3,000 | The new leader starts the timer again |

The endless handovers had passed the earlier progress check, because the cluster served between them.

Line coverage of 1,800 seeds was then 94% of the kernel, 97% of replication and of the host, and 87% of the control plane. It showed
that no seed interrupted a scan, released a cache or stored a module of two chunks; they do now. Forced recovery is the largest part left.

## Forced recovery

The model cannot undo a commit. Rebuilding it as for a restore needs a consistent cut, which a stale survivor does not give. So the loss
is a last phase: the commit log is rewound to the survivor's state, the model stops, and the checks that read only rows continue.

It found no fault in seeds 0 to 12,999, of which 264 replaced a shard, nor in 2,500 with further faults during the recovery. As a check
of the check, we made the comparison of channels ignore lost inbound segments. The recount caught that within the 600 default seeds.

Of seeds 20,000 to 27,999, one failed. In 26,818 a lost shard changed its leader just before its replacement began. The new one had yet to
repeat the comparison, and refused as if the shard could serve. It now tells the client to retry.

## What was not a bug

- A destroyed node was not replaced because every other candidate was draining or removed. The simulated operator now adds one.
- A founder crashed before its first record was durable and another was wiped: two lost replicas of three. The group rightly waits.
- Two kinds of leak were the simulator's: a promise whose rejection contained itself, and dead letters beyond the first page.

## The longest runs

In the first, of seeds 0 to 69,999, seven failed. Both causes were in the simulator. In six, `AddShard` waited for a node that the operator never
added. In one, a guest "forged" a name that it had been given inside a rejection's cause. In 84 others a group lost its majority.

The second ran seeds 0 to 99,999 on commit `3caaeb6`: 399 simulated hours in 400 s on 24 threads. 99,999 passed, 105 of them for safety
only because a group lost its majority. Seed 78,742 failed the progress check through a gap in the simulator. Drains that committed after
the cluster looked healthy left two eligible nodes for three replicas, and the operator added nodes in the earlier waits but not in the last.
The move rightly waited. With the operator active there too, that seed passes on that commit.

Seeds 0 to 29,999 on `9dce4b1` found a leak, in seed 29,498. An isolated replica was removed after both of its peers, whose tombstones
therefore still listed it, so it kept its rows. Only a restarted replica asked the target nodes; now every replica that the target
excludes does.

On `8492b53`, which has that fix, 99,999 of seeds 0 to 99,999 passed, 109 of them for safety only. In seed 34,824 a delivered
message was still stored when the simulator judged the cluster idle. The simulator was wrong: a timer caused five deliveries between its
two idle checks, so the deletion of the outbox row had not committed. Idle now also requires no delivery between the checks.
On `6dfad3f`, all of seeds 0 to 99,999 passed.

With backup, rollouts, expiry and quotas, seeds 0 to 19,999 passed on `097d3dd`, 24 of them for safety only. They held 4,742 restores,
5,481 rollouts, 5,063 expired sessions and 16,696 expired keys. Two of seeds 20,000 to 39,999 failed on `e0f2f95`:

- In 29,420, a deposed leader that had missed a restore's `Begin` refused its next step as "the shard is in use". That answer now
  waits for a commit.
- In 34,062, a learner received snapshots without end. Each took 1.6 s, and the entries written meanwhile exceeded the seed's
  retention of 4 KiB. With the default limits it needed 1 GiB of writes during each snapshot. Since `fba3ae0`, a leader retains
  as much log as the snapshot is large.

On `1bbc895`, one of seeds 0 to 99,999 failed. In 93,736, an idle shard refused a keyed call for ever. The seed treats any delay as overload, and each
refusal made the client resend the call with the large requests that followed it, which made its session's queue long enough to shed from. A request that
finds its session's queue empty is now never shed at the ingress. With that fix all 100,000 pass, 169 of them for safety only.

On `5ebd915`, which simulates forced recovery, four of those seeds failed. All were faults in the system, and 15,000 seeds of an earlier commit had missed them.

- 18,447: a forced replica [served although a lost leader had sent other segments](lost-shards.md).
- 53,865 and 73,677: answers [followed a route to a dead node](liveness-and-routing.md) for ever.
- 56,869: a rollout [ignored its failure limit during a soak](rollouts.md).

On `9ffa241`, all of seeds 0 to 39,999 passed, 12 of them for safety only.
On `834f90b`, [three of 15,000 failed](../bugs/failing-simulator-seeds.md). On `48cac08`, all of seeds 0 to 14,999 passed.

On `4b7ea68`, four of seeds 0 to 14,999 failed.

- 6,746: a shard's replacement [did not reject the result of a one-way message](../bugs/one-way-tail-call.md), whose row leaked. This is fixed.
- 5,054: a spawn message was still stored. The simulator was wrong: the spawn had run, but in log entries of 256 bytes over a slow link its
  commit came 130 ms after the second idle check. Idle now also requires that each kernel's log is committed.
- 2,891 and 10,545 still fail the progress check. They send messages of 100 KB in chunks of 512 bytes, and are still advancing at the timeout
  of 180 s. Both pass with a timeout of 900 s. The timeout is unchanged.

On `43ed1be`, six of seeds 100,000 to 105,999 failed with `--streams --moves`, and one of 118,000 to 131,999 without options.

- 100,374: the consumer lacked the last event. The simulator was wrong: idle does not wait for a timer whose handler may trap, and one fired after
  its home had been read. The consumer now reads again if a delivery has committed meanwhile.
- 101,147, 101,681, 101,886, 103,232 and 104,658 never ended. The simulator was wrong: its final read repeated `NotFound` for a shard that had been
  abandoned while it formed. It now reads only the map's shards, with a deadline.
- 128,977 still fails the progress check. It has chunks of 512 bytes, 4,000 bytes of credit and a slow link, and its outbox is still draining at the timeout.
  It passes if it gets about 10 s more. The timeout is unchanged.

## Cost

The aim was 50 ms of CPU time for a seed. The first version took 69 to 87 ms, and 100 ms once it had long promise queues and slow
links. The profile is flat: 85% is inside the nodes, 22% in replication, 19% in kernel slices (8% in guests), 10% in applying write
sets. With no single cost to remove, most runs became shorter (30 to 160 steps, mean 67, from a mean of 100) and only half keep the
teardown. That gives 56 ms. All figures are from a heavily shared machine.

## Details as of 0.4

| Area | Choices |
|---|---|
| Cluster | 3 or 5 replicas, 3 to 8 founders, 1 to 4 shards, 1 to 3 workers in each process |
| Limits | Ordinary or tiny caches, logs, log entries, queues, quotas, slices and sweep rates, so that eviction, truncation, snapshots, refusal and throttling are common. Slices end by estimated cost, or by a clock that stalls at random |
| Programs | Native guests that use every syscall at random. They yield, trap, abort, flood, retry, forge names, exit, and spawn and upgrade each other |
| Clients | Sessions that pipeline, resend, use idempotency keys, shed load, release names, and close, expire or are taken over with calls in progress |
| Administration | Slow, failing, incompatible and dry-run upgrades; rollback, migration, suspension, termination of components and of trees, redelivery |
| Rollouts | Two concurrent drivers that crash, halt, resume and abort, while other clients upgrade the same components |
| Backup | A cut under traffic and faults. It is restored onto another random cluster, by a client that crashes, and the run continues there |
| Network | Loss, duplication, reordering by up to 3 s, slow links, isolation, two-way and one-way partitions, single broken links |
| Processes | Power loss of one node or of all, kills, graceful shutdowns, pauses, blocked worker threads |
| Disks | Slow, stalled, wiped, rolled back. A power loss keeps a prefix of the unsynced log, and independently the old or the new state |
| Clocks | Drift of up to 30%, and wall-clock jumps of up to a day in either direction |
| Data loss | In one seed of six, all but one replica of a group are then destroyed under traffic, often with the survivor cut off. The operator forces the recovery under further faults, and replaces the shards that cannot serve |
| Membership | Added, drained, removed and destroyed nodes; added shards |
