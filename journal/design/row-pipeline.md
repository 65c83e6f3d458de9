# Halving the hub's cost for one waiter

[The storm's profile](storm-profile.md) showed the hub's one thread CPU-bound, with no function above a few percent. A flat profile hid that
several classes of work were each spread over many functions. This entry counts them and removes them one at a time.

## What one waiter cost

Counted from the code, for one rejection and the delivery of its retry. Log bytes are measured.

| On the hub's leader | Before | After |
|---|---|---|
| Rows scanned; point reads of RocksDB | 1; 1, and 1 more in the clean-up | 1; only the filter's false positives, under 5% |
| Rows inserted; deleted | 2; 1 | 2; 0 |
| Log bytes | 137 | 116 |
| Operations on hash tables below the cache, for each row written | 7, on slots of about 100 bytes | 4, on slots of 4 bytes |
| B-tree updates for each row written | 3 | 0 |
| Syscalls; stack switches | 4; 10 | 4; 2 |

## The benchmark

`vatwork-shard-bench` runs the production kernel, engine, write buffer and RocksDB without replication or sockets. The measured shard has a
thread of its own, so its CPU time and its samples are separate. The waiters' 80 shards run on the same core between its slices, so it starts each
with cold caches.

## Each change

CPU µs of the leader's thread, as the median of one run on each of ten 2-core VMs, with the range for a waiter. Each row includes those above it,
from `8ef7643` to `1bbb217`. Builds are without LTO. One version varies by ±25% between runs, so **a step below about 10% is not established**.

| Change | Waiter | Its clean-up | `hub` | `call` | `chain` |
|---|---|---|---|---|---|
| None | 26.8 (20.5-33.1) | 3.2 | 8.6 | 10.9 | 28.8 |
| Arenas | 26.0 (17.5-31.3) | 4.1 | 8.3 | 10.2 | 25.8 |
| Slabs | 21.6 (15.3-24.4) | 3.1 | 6.5 | 9.0 | 22.9 |
| Syscalls on the fiber | 21.4 (13.7-27.4) | 3.4 | 7.2 | 9.3 | 23.7 |
| Key filters | 17.5 (12.9-20.9) | 3.4 | 7.6 | 9.4 | 23.8 |
| Allocator cache | 15.9 (12.1-17.7) | 4.5 | 7.1 | 8.5 | 24.6 |
| Rejection cursor | 15.9 (11.2-18.1) | 0.6 | 7.2 | 9.3 | 24.0 |
| Fewer write barriers | 13.6 (8.8-16.7) | 0.5 | 7.3 | 9.4 | 24.9 |
| Codecs | 13.3 (9.6-17.1) | 0.7 | 6.6 | 8.3 | 23.6 |
| Reused tables, XXH3, and unrelated kernel changes | 14.7 (8.7-15.8) | 0.6 | 6.0 | 7.3 | 23.5 |

- **Arenas.** The overlay and the write buffer are one type. It appends rows to an arena and orders only the ranges that are being scanned;
  before, a sweep made every write update a B-tree. Each batch is a layer of the overlay, which is dropped whole.
- **Slabs.** A cached row was a 200-byte slot at a random position in a table of megabytes. A slab reuses the slot that was freed last, the dirty
  list holds indexes, and a repeated access needs no hash.
- **Syscalls on the fiber.** A scoped thread-local gives the guest's stack the kernel's handler. We expected a clear gain, and none shows.
- **Key filters.** Inserting an element has to know whether it replaces one. A Bloom filter answers for every collection that the leader has seen
  empty, which includes each transient one after an upgrade. A new leader has no filters, and reads as before.
- **Allocator cache.** mimalloc's load from its free list was 11% of the storm. It reuses a freed block last; a small cache in front reuses it first.
- **Rejection cursor.** The sweep's cursor names the last destination and resolver rejected, so no entry is deleted until one range deletion at the
  end. The leader gains only in the clean-up, but every replica's RocksDB gets a third fewer rows. A component that holds any durable resolver still
  deletes them singly. Simply repeating a window's rejections after a crash would be harmless too, but the audit could then no longer insist on
  one resolver for each promise.
- **Fewer write barriers.** A store needs none if an earlier one on every path marked the card of the same unchanged local. Only the storm shows a gain.
- **Codecs.** In a guest, each copy of variable length is a call into the host, and postcard made one for each integer. One-byte CBOR heads skip the
  general tokenizer. The hub's module also shrank from 418 to 391 KB.
- **XXH3.** The BLAKE3 fingerprint of a client's command was 7% of `hub`.

## Pacing

With the cheaper waiter, the hub's thread was no longer saturated: it ran for 68 to 73% of a storm on 10 machines.

- The rate fell to its floor at a queue delay of 20 ms, about as long as a rejection takes to come back as a retry. Such a loop should oscillate.
  The limit is now 50 ms, and the ceiling 150,000/s instead of 100,000.
- Rejections stopped while the next window of up to 16,384 resolvers was read. It is now read while the current one is released.
- The shard that is sending rejections delivers for up to 3.5 ms a slice instead of 2.5.

`settlement --scale 0.5 --rate 10000` on ten 2-core VMs: 100,000 waiters, whose own nodes are nearly saturated too. The storm runs from the switch
to the last retry. Latencies are the worst 1-second p99 in ms. The checker passed, except in one run of the first row that was stopped before it.

| Build | Storm, s | Hub's callers | Bystanders |
|---|---|---|---|
| `9cbdc53`, before these changes | 4.0; 4.6; 3.3 | 30; 31 | 52; 34 |
| All CPU changes | 3.2; 2.6; 2.5; 3.0 | 26; 24; 27; 24 | 42; 40; 39; 48 |
| Also 50 ms, and 768 unacknowledged items for each destination | 2.8 | 26 | 45 |
| Also slices of 3.5 ms on every shard | 2.2 | 32 | 57 |

The defaults keep 384 items and give 3.5 ms to the hub's shard only, to spare bystanders. **That combination, the higher ceiling and the read-ahead
have no valid measurement.** `470c5ce` also cut the waiters' slices to 1.5 ms. Its one run took 9.2 s, and its cluster was wiped before the audit had finished. That build's
set-up was also much slower, which no sweep explains, so the cause is unknown. The waiters' slices are 2.5 ms again.

On 80 machines at scale 1, before the pacing changes, one run resubscribed 200,000 waiters in 8.2 s, of which 1.4 s preceded the switch. The hub's
callers saw 36 ms. The target of 5 s is not met. One run of `hub --rate 50000` on the ten machines held that rate at a p99 of 18 ms.

## Not built, or no gain

- **Transparent huge pages** gave 19, 21, 26 and 30 µs on `chain`, against 16, 20, 24 and 27 without, on a loaded machine.
- **One notice to each shard** instead of a rejection for each promise was only reasoned about. A shard cannot tell which of its calls were still
  queued, handed on or made durable, so the notice would have to list them. Scanning and sending are about a tenth of what remains.
- **Applying on another thread** was only reasoned about. On two cores it would compete with the log writer and the network.
- **Resolvers in chunks** would remove one of the two remaining rows. It was not built.

## Wrong measurements

- `perf report --comm` merges a function's samples across threads unless `comm` is also a sort key. That put the allocator at 29%, and then at 1%.
- `perf record -p` spun on one of each VM's two cores, which made the first storm on 10 machines take 5.1 s.

## What is left

The guest is 20% of a waiter, the caches and key filters 23%, the allocator 9%, and RocksDB's scan, the codecs, libc and the engine about 6% each.
`chain` gained least: 30% of it is lookups in the caches and the write buffer, over rows of thousands of components.
