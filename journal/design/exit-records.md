# Exit records are collected, and two bits remain

## Problem

0.3 kept every terminated component's rows for ever, and charged its spawner 1 KiB for each. With a contract for each trade, that ends the exchange:

| Measured in 0.3 | |
|---|---|
| Spawns before the spawner traps for good | 32,750 at a quota of 32 MiB, so 16.8 million by default: 28 minutes at 10,000 trades/s |
| A rollout of one component, after 6 million exits | 215 s instead of 0.5 s, because it lists every record |

A proof must still be available at any later time, and only for a component that did terminate.

## What remains of an exit

| Option | Result |
|---|---|
| Nothing: an absent ID below the allocator's counter has terminated | Rejected. IDs are also absent after a failed spawn, for sessions, and in a replaced shard, where a proof would release funds wrongly. |
| A short row | About 20 bytes for ever: 17 GB a day at 10,000 exits/s. |
| **A bit for "terminated", and one for the kind of proof** | Chosen. 1 KiB for 4,096 IDs: 216 MB a day over all shards, if few IDs go to sessions. |

The second bit keeps a proof's identity the same before and after the collection, so names of it stay equal.

`Store::find_component` returns a constant terminated row when only the bits exist. So routing, monitors, validation of peers' items and `inspect` have no case for a collected
component, and cannot forget one. The two writers that remain are a late dead letter, which goes to the shard's own row so that no sequence number is used twice, and a late charge.

## The spawner's charge

The first plan credited the 1 KiB at the collection. That needs an item to the spawner's shard for each exit, a rule for failed spawns and lost shards, and a repair of old counts. It also
does not work: an hour of 10,000 exits/s is 34 GiB of charges, twice the default quota.

The charge existed only to bound the records. So it is gone, and each shard bounds them itself, at 10,000. Live children were already bounded by their tree's limits.
A wrong guess: that the message's own charge covers a spawn that waits for disk space. It has a component row and an ancestry too, and the runaway spawner of the disk limits' test
was still spawning after 4 minutes. So the new component's shard charges the parent 1 KiB until the first `start` ends, through the ordinary reports of queued bytes.
Old counts stop mattering at the switch, without a rewrite.

The price is that a busy shard keeps less than the retention: 80 s at 125 exits/s. A record with a dead letter, which is the one that an operator needs, is exempt.

## The queue

Records wait in a dense queue, so no scan meets deleted rows. One that is still in use at its turn is parked, and rejoins when its last dead letter or queued byte goes; requeueing it instead would spin
once the blocked records alone exceed the bound. The task runs at most once a second, because each commit with a collection rewrites a row of bits.

Exits from earlier releases are in no queue. A background scan of `components`, with a stored cursor, adds them.

## Result

On three real nodes with a quota of 32 MiB, where 0.3 traps after 32,750 exits, a spawner completed all 50,000 and continued. A backup grew by 6 bytes for each exit, retained records included.

## Left open

A spawn with an idempotency key keeps its row in `keyed_spawns`. Listings and rollouts have [their own rows](component-search.md).
