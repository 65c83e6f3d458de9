# Ending an incarnation: lifetimes in names, and a sweeper that only reads

## Problem

An upgrade must end 3M transient objects in constant time, and free them later without disturbing other work. Holders, the owner
included, keep references to them, and each must yield `Abandoned` with the right incarnation for ever.

## Options

The first three were reasoned about, not built.

| Option | Cost |
|---|---|
| An index of transient entries by incarnation | A second row for each object, and a point read for each when sweeping. |
| A tombstone entry while the owner still stores the name | Each object is rewritten and later deleted, or read at random when its collection is swept. |
| A row for each incarnation's first name | Permanent growth with each upgrade, and a scan to find an incarnation. |
| **The incarnation in the name's top 20 bits** | Longer names; at most 1,048,575 incarnations. |

With the last, the name alone says that an object is abandoned, so counts on it become no-ops at the switch, and the entries of one
incarnation are one key range. The sweeper scans that range to release the names in its records, commits only a cursor, and ends with one
range deletion. A job that fits in one page uses point deletions, so hundreds of small upgrades leave no range tombstones. Resolvers follow
the same idea: a resolver name without an entry is stale.

## Measurements

`cargo bench -p vatwork-kernel --bench kernel sweep`: native guest, in-memory state, objects held from another shard, records without
slots. Four runs on a shared, loaded machine.

| Objects | CPU of the switch | CPU of the sweep | Simulated time | Log bytes, switch and sweep |
|---|---|---|---|---|
| 3,000 | 136-291 µs | 0.6-1 ms | 13 ms | 1,337 |
| 300,000 | 132-189 µs | 80-134 ms | 1.5 s | 2,482 |
| 3,000,000 | 125-290 µs | 0.60-0.91 s | 15 s | 13,262 |

The duration is set by the ceiling of 200,000 rows/s, not by CPU.

## Tombstones

A page was at first bounded only in live rows. [The tail latency entry](upgrade-tail-latency.md) has the cost of that, and the fix.
