# Independent check of release 0.4's promises

## Problem

Each mechanism of this release had its own fault tests, and none ran beside the others. A model that wrote none of the product listed the promises of the brief and the manual,
and added three scenarios to the [audit](../../audit/README.md). They use only the SDK, the command line, HTTP and the Python client.

- `combined` runs trades, moves, rollouts, stream consumers and a continuous backup through nine kinds of fault. It then destroys the cluster under load, and restores the newest cut.
- `combined-rewind` adds short logs and a new shard, destroys the cluster amid faults, and restores the newest cut and an earlier one.
- `combined-loss` loses two of a shard's three nodes under that load, and follows the manual through `cluster recover` and `replace-shards`. The backup runs throughout, and is restored.

Each trade has its own contract, which both escrows monitor. **An escrow refunds on any proof,** so a false or early one makes the sides disagree. The buyer upgrades, moves or terminates
six contracts in ten while their funds are locked. Each escrow appends every log entry to a stream, so the stream must equal the log.

## Promises

The check is the name of a violation. Each run corrupts its own record, and fails unless the new checks report that.

| Promise | Source | Check | Result |
|---|---|---|---|
| An acknowledged message is delivered once, in per-sender order, across crashes and upgrades | Brief, G1, G5 | `loss`, `duplicate`, `order`, `channel`, `response` | Held |
| No name is reused, even after a rollback of its transaction | Brief, G2 | `name`: local names, session names, component IDs, event IDs | Held |
| Only the upgraded decider's promises are rejected, with its incarnation | Brief, G3 | `promise`, for recorders and for a promise that each contract holds for each escrow | Held |
| An upgrade is atomic, and no message runs in two versions | Brief, G4 | `upgrade`, `version` | Held |
| An upgrade, a move or a fault never reads as a termination or releases funds | Brief, G6 | `termination`, `release`, `settlement`, `funds` | Held |
| A proof follows final messages and decided results | guarantees | `termination`, `release` | Held |
| Every watcher of a `Decision` gets the same verdict, also if the contract is terminated | sdk | `settlement`, `verdict` | Held |
| An ordered timer follows what was sent in time; no timer is early | guarantees, sdk | `deadline`, `early timer` | Held |
| An unordered timer survives upgrades, moves and crashes, and runs once | sdk | `channel`, on numbered heartbeats | Held |
| A monitor or a call gets the proof after the exit record is collected | limits | `exit record`, `promise` | Held |
| A failed delivery has no effect, and appends no event | sdk, streams | `rollback`, `stream` | Held |
| A key runs once and repeats its outcome, through `/components`, HTTP sessions and Python sessions | concepts | `idempotency`, `duplicate` | Held |
| Requested and automatic moves keep all of these; a pool's calls stay in order | guarantees, placement | All of the above | Held |
| A rollout survives faults, upgrades each component once, halts at trapping canaries, and rolls back | rollouts | `rollout` | Held |
| After a tag's rollout, spawns get its module | rollouts | `tag` | Held |
| Kills, pauses, partitions and one empty or older disk lose nothing and need no operator | replication, operations | All of the above, `liveness`, `recount`, `panic` | Held |
| Each event is read once and in order, with its incarnation and module, across consumers' restarts and the component's end | streams | `stream`, `cursor`: HTTP, Python, and two members | Held |
| An unavailable shard delays only its own events | streams | `cursor` in `combined-loss`; the delay is not measured | Finding 1, fixed |
| A continuous backup survives its own kills and the cluster's faults | backup | `backup`, and every restore | Held |
| A cut has no effect without its cause, even one that a client carried; `--at` has nothing later | backup | `cut`: whatever was acknowledged before a restored request began is restored | Held |
| A site's loss costs at most 5 s | backup | `recovery point` | Held |
| After a restore, kept tokens and keys work, trades in flight finish, and an interrupted rollout resumes | backup | The checks above, on each restored cluster | Held |
| A cursor of backed-up events continues, and they keep their IDs; a later one gets an error before any event | streams | `cursor`, `stream`, `event id` | Held |
| A restored cluster reuses no name, and cannot back up into the original's archive | backup | `name` over both histories, `backup` | Held |
| A forced recovery or a replacement gives no proof, and intact shards lose nothing | operations | `termination`, `settlement`, `loss`, `idempotency`, `stream` | Held |

## Not checked here

| Promise | Where else |
|---|---|
| A hub's 200,000 rejections cause no storm, and 3 million references no stall; every latency and rate | [Benchmarks](../../docs/performance.md). `sweep-crash` checks the outcomes of 24,000. |
| G7, tokens' grants and limits | The product's own tests only |
| Fencing, unknown outcomes, added fields, `#[on_restore]`, trees, damaged files, membership, resizing, earlier releases' data | The audit's other scenarios |
| A stream's retention, the archive's size bound, `--successor-of`, `--secondary`, and the Rust, gRPC and command-line readers | The product's own tests only |
| A real power loss, clock steps, full disks, several sites | Not possible with local processes and SIGKILL |

## Runs

`scripts/audit --jobs 1 --seed N combined combined-rewind combined-loss` takes about 160, 120 and 110 s on 32 cores with a load average of 100 to 200.

| Commit | Runs | Violations | Lost with the site, in `combined` |
|---|---|---|---|
| a14fe58f | Seeds 1, 101 and 102 of a draft without streams and backup | None | |
| 27a336ce to 54a3e629 | `combined` 1, `combined-rewind` 5, `combined-loss` 1 to 5 | Finding 1, in each of the three runs that replaced a shard | 1.2 s |
| eabee751 | Seeds 11 and 12 of all three | None | 0.6 and 1.7 s |
| e0bff743 | Seed 21 of all three, and `combined` 22 | None. The other two runs of seed 22 crashed, because the Python client's source was updated under them. | 1.1 and 0.3 s |
| 425aad05 | Seed 22 of all three | None | 2.0 s |

The three scenarios with seeds 11, 12, 21 and 22 had 88 faults, 68 kills of the backup, 378 requested moves, 16 restores and 130 corruptions, all detected.
They checked 175,000 operations and 912,000 events, counting each again after a restore. Only one replaced a shard; the others' forced replicas served.
`combined-rewind` lost 0.2 to 10 s. It kills the backup every few seconds amid faults, so it checks no bound.

## Findings

1. While one shard waited for `replace-shards`, every read of a stream failed with `conflict`, so the intact shards' events stopped too. Fixed in 80337faa.
2. The manual said that a page without `has_more` has reached the end. A moved component's events travel to its home after the call is answered: 2 of 300 reads right after a response lacked
   its event, against none before the move. The manual now says so.
3. The manual offered an event's ID as an idempotency key. A delivery that runs again after a restore gets a new one, so that needs `only_backed_up`. The manual now says so.
