# Review of the speed changes and of changed fault tests

The simulator runs in-memory stores, a native engine and no gateway, so it cannot see most of the changes made for speed
after the tag `baseline`. A model that wrote none of them read them for wrong answers, data loss and isolation leaks. It
also read each commit that removed or changed lines of an existing fault test or oracle. Apart from the three defects and
the simulation runs named below, the results come from reading, not from experiments.

## Defects found

### A component could stall a worker with colliding keys

`RowMap` (added08), which holds the leader's overlay and each replica's write buffer, and the kernel's table caches
hashed collection keys with `rustc-hash`. That function has no seed, and one known 8-byte word makes it ignore the 8 bytes
before it. A component chooses its keys, so it could make every lookup linear, on the followers too.

Inserting 14,000 keys of 32 bytes, about one full write buffer; three runs on a loaded machine:

| Hash function | Ordinary keys (ms) | Constructed keys (ms) |
|---|---|---|
| `rustc-hash` | 5.0, 9.2, 2.4 | 1,341, 1,269, 1,312 |
| `foldhash` with a random seed for each process | 3.4, 2.6, 1.8 | 1.6, 1.6, 1.7 |

These maps, and those keyed by a client's request IDs and idempotency keys, are now a `SeededHashMap`. Nothing depends on
their iteration order, so a simulation seed still reproduces its run. `foldhash` does not resist an attacker who can
recover the seed from timings. SipHash would; it was not measured.

### A snapshot could miss all of its rows

The write buffer (1d5eb29) opens snapshots on its writer thread. `clear_shard` and `write_snapshot_chunk` wrote directly
to the store, and waited for that thread only if the shard had sealed buffers. With the thread busy on another shard, a
snapshot requested before the clear was empty. The new test failed at its first run. No caller was found that reads a
snapshot after losing its leadership, so the defect was latent, but its result would have been an empty backup of a
shard. A pending snapshot now counts as a sealed buffer. Always waiting was tried first and dropped, because each chunk of
an installation would then wait for other shards' writes.

### Deferred rejections fell far below the minimum rate

On a thread that stays backlogged, 069258e applied one deferred segment every 50 ms, meant as 320 rejections a second.
But a sender at its minimum rate puts one rejection in each segment, which gave 20 a second. Reading missed this. A new
assertion on the rate showed it: 639 of 4,000 retries had been served after 14 simulated seconds. The floor now counts
items. Its effect on latency under overload was not measured.

## Read without finding a defect

| Change | Why it holds |
|---|---|
| Write barriers, partial memory reset | Validation precedes instrumentation and allows one memory, so guest code cannot name the card table or the added locals. Every store, lane store and bulk instruction of the allowed proposals is listed. A card is marked before its write, which covers traps. The margin covers a store that crosses a card. `read_input` is the only host write. A grown or interrupted instance is dropped. |
| Compiled code on disk | The key covers the instrumented module, and the checksum is verified on the bytes that are then loaded. |
| Segmented log | One frame for each sync, so only the last can be torn. A rename changes the salt atomically. A segment is released only after a durable frame says so. Copies precede new records in a frame. It assumes that rewriting a sector does not damage that sector's unchanged bytes. |
| Write buffer | The flushed index comes from RocksDB, so truncation cannot pass buffered rows. A sealed buffer is one atomic write, and reading it on top of itself changes nothing. Range deletions precede rows. The in-memory store asserts that each `Insert` finds its key absent. |
| Lazy ordering of rows | Every insertion and removal updates the index or finds it dropped. The padded prefix sorts as the key does. |
| Deferred rejections and retries | A deferred segment is unacknowledged, and any other segment of its peer applies it first. |
| Ingress queue, gateway threads | A waiting request is unacknowledged. A session's requests stay in order, and one after a refusal is out of sequence. |
| Shared HTTP sessions | They are shared only within one token, and the grant is checked for each request. Names are counted, so a result that mentions another component's root does not release it. A name that is bound again can answer 410 until the monitor settles. |
| Spare voters | Messages are only delayed, in order for each follower. |

## Changed fault tests and oracles

| Commit | Change | Verdict |
|---|---|---|
| 9d80884 | Replaced the check of a read's incarnation with one of its log records | Stricter on stale reads, but no longer refused an uncommitted incarnation. **Restored**; both checks run. |
| a637b87 | Shorter runs, and the leak check in half of them | With the same 300 seeds, half the leak checks and two thirds of the steps. **Restored** by running 600 seeds. |
| caaecf1 | Excuses more groups as having lost their majority | Needed for two lost disks, but an excused run skips the liveness checks and their number was unbounded. **Now at most 1%** of the seeds. |
| 069258e | Lowered the minimum rejection rate, and a test's 5,000 calls to 4,000; allows 16 queued events instead of 0 | Queued events follow from the new design. With 5,000 calls the waiter is throttled and 31 are queued. **Restored** as a second case that allows 32. Both must now finish at the minimum rate. |
| acd56ac | Accepts `Failed` for an unknown method of an `Admin` | Justified. Refusing it failed 10 of 766 seeds, all on calls to an `Admin`. A terminated component's `Admin` answers `AlreadyTerminated`, which the model checks separately. |
| 0f84aa8, d9510e3 | Accept the refusals that keep messages ahead of a proof | They follow a change of semantics. Both conditions are somewhat wider than the kernel's: any `start` with a proof may fail, and any exit may trap. Left so. |
| eac58a7 | The set of crash positions may have further members | Only the coverage assertion changed. The three positions and the uniqueness of names are still asserted. |
| aa3cce7 | Counts resolvers when idle instead of after the wave of upgrades | The old count was wrong under load. The new one is exact, and each rejection is still checked. |
| 0c5f3fa | Reads no summary of a terminated contract | It cannot answer. |
| c213af5 | Accepts committed legs after the hub's termination | As strict: the legs go to the funds check, and any other observation fails the run. |
| a022128 | No verdict on funds without a closing balance | The demo's test requires all nine verdicts to pass. |
| 5dcde84 | The operator forces the most recent replica | Now only if the group has no leader. Adds runs with two unreliable disks. |
| 7eab472 | The quota test no longer idles first | Throttling debt now expires. The expected values are unchanged. |
| b70f489, e037b30 | Tests of the new log | Each removed test has a successor. The power loss tests discarded no log data between these two commits. |
| b65e087 | Removed the test of a forced sole voter | Replaced by stricter ones. |
| 6734665 | Leaves channel rows out of a row count | They are permanent, one for each peer. The rest is still compared exactly. |
| 4bfa124 | Skips the JSON round trip beyond the nesting limit | It counts brackets rather than depth, so it also skips wide documents. Left so. |
| d051e0c | The operator adds a node for a waiting shard | Only while there are fewer eligible nodes than replicas. |
| f2046c6 | A name in a rejection's cause is not a forgery | The component was given that name. |
| 6e083da, 7b6b53b, 8b9c837, 91e3803, 111ce5d, 907dad6 | | Stricter. |

The other such commits up to 579003f only added tests, moved code or followed an interface.

## Second review: the kernel, engine, storage and simulator after 9cbdc53

Again by reading, by a model that wrote none of the changes. Each defect was reproduced by a test before it was fixed.

| Defect | Fix |
|---|---|
| Item validation (163c1af) refused a true item. The answer to an upgrade lists the manifests' differences, and could exceed the 1 MiB of a body. The caller's shard dropped it, so the call never settled. | The answer has at most 200 sentences of 4,096 bytes. The error for an invalid module is truncated too; that part has no test. |
| The mark of a stack frame (415a4b7) took any `local.tee; global.set` for an address. A valid module with, for example, an `i64` global was refused as invalid. | The mark requires an `i32` global. |

| Read without finding a defect | Why it holds |
|---|---|
| Allocator cache | A layout always maps to one class, whose layout mimalloc sees in every call. An exiting thread bypasses its cache. |
| Omitted write barriers | The earlier mark is in a scope that is still open, so it dominates the store. Assignments between the two, or further on in a later loop, invalidate it. An offset's remainder plus 16 bytes fits in the margin. |
| Syscalls on the fiber | Wasm can use only half of the 1 MiB stack. The handler's borrow ends before a yield. An instance that a syscall trapped is reset like any other. |
| Arenas, slabs, reused transaction tables | A deletion cancels an insertion only in a buffer of which nothing is applied. Stale slab indexes are checked, and only clean rows leave early. Recycling destructures every field. |
| Key filters, empty ranges | One function stores every element and updates both. A filter starts only at length 0. |
| Rejections without a write | The cursor commits with its rejections and survives termination. A resumed window ends where it did. A second upgrade has its own key range and runs later. No stale cached resolver is modified, so none is written back. |
| XXH3 fingerprints | They are compared only within one session and command ID. |
| Machine code from peers | The checksum detects only damage, so any authenticated node can run code on those that fetch from it. A server compiles only a module that matches the key. |
| Promise cycles | A resolver stops waiting only when the awaited promise settles, and a probe stops at a settled promise. So a stale edge closes no cycle. |
| Service time, disk quotas | A new leader continues from a lower bound, so a timer can only be late. A lower quota refuses only growth. |
| Replaced shards | Only a shard with a proven conflict accepts a replacement, which compares its channels again before it sends. |
| Waiting for disk space (32999a5) | The transaction is discarded as at a failover, and its event stays at the head of its lane. The admin lane is not paused. |
| Evicted serials (1bbc895) | A holder continues above every evicted serial, so no name repeats. Above 25,000 holders, a name shows the shard's highest serial. |
| Snapshot chunks in the background | The installation ends when its index is flushed, which is queued after the last chunk. |

| Changed test or check | Verdict |
|---|---|
| b9be2da accepted `LoadShed` for any message | Weaker. **Restored**: only for a session that sheds load, and never for an idempotency key. |
| The `restore` table is permanent; no recount during a restore | Only a restore writes that row. No earlier kind of run is affected. |
| An expired session's unacknowledged messages may be lost | Justified. An expiry before the timeout still fails the run. |
| With a quota, any delivery that ran to its end may trap | Wider than the kernel's rule, because the model does not know the usage. It affects about a sixth of the runs. Left so. |
| A founder destroyed during a restore skips the liveness checks | It counts toward the existing limit of 1% of the seeds. |
| The simulator's range deletion starts at 2 resolvers | It now rarely deletes many resolvers singly. The kernel's random test does. Left so. |
| Required paths in `seeds.rs`, the leak check of promise cycles, the checker's G3, the frame fuzzer | Stricter. New scenario parameters changed what each seed means, but there are still 600. |
| 2cfe1b2 and 470c5ce changed the workload and rate of the new crash test of rejections | Same crashes and assertions. Both keep its precondition that the sweep outlasts the crashes. Twice the promises, interleaved across shards, is harder. |
| 470c5ce holds the hub back while a retry flood forms | Same queue length and assertion. |
| The buffered store's comparison waits for a snapshot chunk | It follows the new contract, and compares the same rows. |
| `run_until_idle` ignores checkpoints of the service time; the recount skips an ended incarnation's transient resolvers | Both follow the design. Each pending promise must still have one resolver. |
| 96 initial memory pages instead of 64; `LoadShed` has a field; the code cache's tests | They follow a limit or an interface. |
| 32999a5: four disk tests expect a wait instead of a trap | Same bounds on free space. They now also require no trap, no dead letter and completion in order. |
| b20f19c | It changes the log, and no test. |

## Third review: the changes after b2651d2

A model that wrote none of them read each commit, except that moves, documents, the SDK's macros and the split of the load
generator were only skimmed. No defect gave a wrong answer, and one lost data.

| Defect | Evidence | Fix |
|---|---|---|
| The search for cycles of promises (113af22) was bounded in edges but not in bytes, and also ran along acyclic streams. | A reader 300 values of 100 KB behind wrote 25.9 MB at its first read. By calculation, values of 1 MiB would reach the limit of a packet. | 54e1217: 0.6 MB. Each read of a lagging reader still visits up to 256 rows. |
| If every link was slow, a CPU-bound node stopped counting its round trips (b9da567), so it looked healthiest. | With 30 ms on every link, it took a peer's leadership within two simulated minutes. | cae5294 |
| `replace-shards` with a healthy shard after a lost one deleted the lost one's stale replica and then failed, losing the messages that d3a2d24 saves. | The existing test listed the healthy shard first, and failed in the other order. | b1b0ab8 checks all shards first. An interruption between the deletion and the load still loses them, and the next attempt says so. |
| A component that upgraded one in another shard in a loop filled that shard's disks. Each `start` could always add 1 MiB, and 59f9cee widened that. | A simulated disk of 32 MiB filled. | e6074f6 throttles the requester: 10 upgrades in 5 s instead of 5,002. That only delays a full disk. Stopping it needs a termination that can overtake waiting upgrades, which was not built. |
| A leader hint for an unused shard (1c4198f) could replace the route reset after an overflow, so a client waited for its timeout. | Reading only. | 17b5710, without a test. |

| Read without finding a defect | Why it holds |
|---|---|
| Founding without a minority | Only a node's first registered process accepts a majority, and it has cast no vote. A later process still needs every founder. In 800 random schedules of a late founder, restarts, partitions and wipes of that founder, every shard formed. Of 150 in which any one founder could be wiped, 10 waited, each with one founder missing and another wiped. |
| Freeing a cycle | A record is freed only if every count is internal and no stamp changed between two visits. A proxy that can arrive again only becomes unsettled. |
| Skipped reads of imports and elements | The delivered event holds one count and an entry would hold another. Only insertions raise a length. A scan flushes the cache first. |
| Cache budget | Eviction changes costs, and so the ends of slices, but no row. Each simulated node has its own counters. |
| One-pass scans | An incomplete scan's rows are discarded, at each layer. The simulator did not take this path until 962aef3. |
| Codecs | A truncated head falls back to the checked reader. The ASCII test covers every byte. Only guests use the decoder that trusts its input. |
| Captures after a leadership | Only resumed cuts outlast it, and only for reading. |
| Discards that overtake | They pass only commands whose sequence numbers are above their ranges. |
| Token recovery, a dead letter's arguments | The derived token is an operator only in `PutToken`, and only at its node. A viewer is refused the arguments. |

| Changed test | Verdict |
|---|---|
| eed5f03 replaced the pinned seed 93,736 with a scripted test | As strict: it fails with the fix of 8ce7ca3 reverted. |
| 113af22 changed the quota test's workload, because its cycles are now freed | As strict: it fails without the charge for outcomes that hold promises. Both leak checks lost an exemption. |
| 6202dc1 stopped the model before some teardowns | Weaker. **Restored** in d679577, which changed what each seed means. There are still 600. |
| 412558f, 0a85c8a, 50d1414 | They follow a new interface or rule, and still compare exact values. |
| 5cfd742 removed an option of the old allocator from the tests with capped memory | Same cap. |
| 59f9cee, d3a2d24, 19748fd, d06a676, fabe0fd, f3ed21f | Shared helpers, new names or more assertions. |
| 1f548b3 isolates the survivor of a data loss earlier, after the test of seeds 0 to 149 had failed | Justified. With the old range, no seed violates a guarantee; that test fails because none reaches a required path. The new range includes the old one, and the seeds and assertions are the same. |
| 962aef3 moved the simulator's interruptions to the one-pass scan | Stricter: same period, and it also abandons a page midway. |

## Fourth review: the third review's fixes

Another model read b1b0ab8, f927bf0 and e6074f6. They only add tests and assertions. It then closed the gaps that they left.

| Gap | Evidence | Fix |
|---|---|---|
| An interrupted `replace-shards` lost the stale replica's messages. | After its first step, 0 of 2,000 remained. | c563496; see [lost shards](lost-shards.md#surviving-an-interruption). |
| `cluster status` showed a shard with an unfinished replacement as serving. | Reading only. | 1e3ed35 |
| A throttled loop of upgrades still had no bound. | It filled a simulated disk, and reached 6.5 MB in 5 s under a quota of 1 MiB. | 613c124; see [disk limits](disk-limits.md#a-loop-of-upgrades). |
| b1e9e5e, 17b5710 and 5d0b3b8 had no tests. | | 5ebd915. Each test fails with its fix disabled. That of `cluster status` covers the polling, not a real handover. |

Three observations were left as they are:

- If only one of two replacements finished, a second attempt for the other rejects some promises again. The recount finds two resolvers
  for them until the rejections arrive. After that it was exact in 75 random runs.
- By reading, naming the finished one as well ends in a timeout instead of a refusal, because it still awaits the other (f927bf0). Nothing is deleted.
- Seed 75 of the kernel's random test of lost shards fails before any shard is lost, because the test accepts no `Overloaded` response. It did so before these fixes. The default seeds end at 39.
