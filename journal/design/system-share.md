# One share for moves and flushes

## The problem

[A burst of the kernel's own work](../bugs/moves-displace-calls.md) left a hot component one share among 66 or 200. Each source's image frames, each export and each waiter's flush was a foreground task.
An export also charged its spawn tree's write window, so it could hold the deliveries of every sibling until its commit.

**The rule:** exports, imports and flushes have one bounded share of a worker, however many shards, movers or waiters cause them. That share is also a floor, because a stopped component's callers wait for it.

## Design

| Element | Alternative |
|---|---|
| A third budget in each turn, *system*: 0.4 ms beside 1.5 ms of foreground work, for all shards of the worker together. Its classes are `Transfer` and `Flush`. | One pseudo-owner in the fair tree. It has no floor beside 200 busy components, and a shard that only imports would still take half of a worker. The background budget gives 6% under saturation, and shares that with a storm. |
| The worker alternates between both budgets until no system step runs | One pass would put a turn, and often a commit, between each ordered timer's flush and its delivery. |
| What a step exceeds its budget by is owed, up to 4 ms | A page takes about 1 ms, so the share would be 40%. Without the cap, one preemption stops all flushes for hundreds of turns. |
| A frame says in its second byte whether it has pages. It then always waits, and is applied one segment in each step. | Deferring its segments, as for retries. Any urgent item ends such a deferral, and a hub gets those from every source. Letting messages pass a page breaks the order of decrements and introductions. A waiting frame is only a delay in the network. |
| Four slots for exports and four for imports, which a move waits for while its component runs. A slot expires after 1 s. | Without them, the bounded share prolongs all pauses, and the wait of messages behind the pages, in proportion to the moves. Without the expiry, four moves that wait for one unavailable shard stop all others. |
| All exports have one write window of their own | |
| An export reads the counts of adjacent objects with one scan | |

Ordinary frames keep a share for each source. They are their callers' work, and a backlog of frames is invisible to admission.

## What each element gains

The tests are in `crates/kernel/tests/kernel/system_share.rs`, and times are the kernel's estimates. An account has 600 imports and 80 watches. The columns come from one build with a temporary switch for each element.

| Measure | All | Without that element | None |
|---|---|---|---|
| A busy component's service rate in its worst 3 rounds, beside 16 imports | 0.76 | 0.29 without the class | 0.00 |
| The same beside 16 exports | 0.72 | 0.14 without the class; 0.72 without the window | 0.00 |
| In its worst 30 rounds of a termination with 200 moved waiters | 0.68 | 0.31 without the class | 0.31 |
| Longest pause of 24 simultaneous imports; exports, ms | 15; 26 | 71; 136 without the slots | 19; 68 |
| Rounds of a call behind 4; 24 images | 5; 6 | 5; 12 without the slots | 4; 9 |
| An export's work, ms | 3.5 | 5.6 without the scan | 5.6 |
| Items of a shared proof for 40 waiters: moved; not moved | 326; 88 | 415; 162 without the class | 415; 162 |

The last row was not intended: a flush now begins after the turn's other events, and more of them share it. The window's gain shows only in a unit test, because the tests' commits take no time, and their windows grow at once.

**The cost:** on a saturated worker a pause is longer. For 4 simultaneous imports it rose from 5 to 14 ms, and for 4 exports from 17 to 26. More than four requested moves of one shard take turns, and can time out after 10 s.
Timers of the destination wait for the queued frames, as they do for any. A saturated turn is up to 0.4 ms longer.

**Admission is unchanged.** A component that needs under about 70% of its worker builds no backlog. One that needs more does, and is refused if moves go on for over a second. Hiding that would let its delay grow without a bound,
so it is placement that has to start no more moves than there is time for.

## A regression: one promise with thousands of waiters

`hub_termination_holds_no_bystander` failed after the change, where the hub's callers follow one shared promise. That promise's fan-out was foreground work, while the flushes that its rejections cause now had a fifth.
The slowest bystander in ms, in one build with temporary switches:

| Variant | Seed 0 (limit 44.0) | Seed 2 (41.3) | Seed 6 (43.3) |
|---|---|---|---|
| As above | 46.6 | 40.5 | 42.6 |
| Flushes are foreground work again | 34.5 | 36.3 | 36.7 |
| **The fan-out of a termination's rejection is system work too** | 32.9 | 36.3 | 36.7 |
| That fan-out is background work, like a sweep | 32.9 | 36.3 | 36.7 |
| System time is taken from the foreground budget, and counts toward a full turn | 47.4 | 46.3 | 42.9 |

The first guess, that the longer turn was the cause, was wrong. Background work was not chosen because timers can wait for a fan-out. The way from the faster fan-out to the bystander's delay was not traced.

## Where a move's time goes

`perf` on three local nodes with the release build before these changes, on a loaded machine, for 100 such accounts. Every node also has a replica of the other shard.

| Worker time for each move | ms |
|---|---|
| Source: point reads of the counts of 600 objects | 3.0 |
| Source: about 25 scans | 2.1 |
| Source: the rest of the export | 3 |
| Destination: decoding, validating and importing | 2.7 |
| Destination: encoding its rows | 0.5 |
| Each replica: applying both shards' entries | 2.4 |

Only the first was worth a change. An import is four rows in each shard, and no other function has over 8%. The hub gets no decrement, because the source keeps its counts on the destination's behalf.
A destination fetches and compiles a module while the component still runs, so that adds nothing to the pause.

On 80 machines at `56fb9844`, in one run of `settlement`. The 10th, 50th, 90th and 99th percentiles, in ms:

| Reference tree | Moves | Pause | Hold | Transfer |
|---|---|---|---|---|
| Under 20 shards | 4,936 | 29; 46; 71; 108 | 13; 21; 35; 57 | 11; 24; 42; 70 |
| Larger, mostly all 80 | 1,118 | 33; 51; 93; 161 | 24; 35; 71; 142 | 4; 14; 29; 56 |

**The pause is no shorter than before:** its median in each 10 s was 37 to 59 ms before, and 35 to 56 after. The pauses above 200 ms are mostly holds that wait for one shard of the tree, whose machine or relay has stalled.
Dozens of unrelated moves then wait together, until their timeout of 250 ms. A hold needs every member of the tree, so no share changes that.

## Wrong guesses

- That flushes are most of a termination. In a profile with 200 moved waiters they were 14% of the worker's samples, and deliveries with their syscalls about 40%. The share still helps, because a proof's handler waits for its
  flush. So only a few waiters are runnable at once, instead of 200.
- That the mean service rate would test the imports' class. The slots alone gave 0.84, by leaving idle rounds between bursts, so the test takes the worst rounds.
