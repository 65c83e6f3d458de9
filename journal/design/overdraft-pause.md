# A pause after a delivery that exceeds its write window

## The problem

The simulator's `broadcast` offence took 41 to 43.5 ms with seed 2, against a limit of 41 to 43.5 ms, so any change of a frame's size could fail it.
Each of its deliveries writes about 550 KB, which is more than a write window, and cannot be divided. The next one began in the turn that applied the previous one and released its frames.
A call between shards has two commits in that shard, and waited behind a delivery and its frames at each.

## Options

The slowest bystander's call in ms, and the offence's duration in ms, for three seeds with messages of 1,000 bytes. Each row changes only what it names.

| Option | Seed 0 | Seed 2 | Seed 4 |
|---|---|---|---|
| None | 40.1, 426 | 43.5, 354 | 41.1, 422 |
| A write window of 256 KiB | 39.5, 438 | 40.8, 368 | 41.1, 422 |
| A write window for the flow queues' task | 40.1, 426 | 43.5, 354 | 41.1, 422 |
| A quarter of a channel's foreground window | 47.9, 480 | 40.3, 374 | 50.9, 466 |
| A quarter of its window for queued items | 40.1, 426 | 40.3, 762 | 41.1, 422 |
| A window is full if another step would not fit | 40.1, 426 | 43.5, 354 | 41.1, 422 |
| That, and a pause of 1 ms | 35.7, 424 | 32.8, 282 | 40.8, 414 |
| That, and a pause of 12 ms | 31.3, 446 | 18.8, 816 | 37.7, 424 |
| **A pause of 3 ms** | 31.3, 428 | 35.5, 296 | 36.7, 416 |

The first guess was that the windows were too large, but no window can divide one delivery.

## The decision

A tree pauses for 3 ms after the commit of a step that exceeds a whole window, if another tree has written meanwhile. A bulk writer that is alone loses nothing.
All of 16 seeds pass, at 36.7 ms or less. With seed 2 the offence also ends sooner.

**Cost.** A writer of bodies above 512 KiB in a shard with other traffic loses up to 3 ms for each. That was not measured on real nodes. It is [still needed](quiet-upgrades.md#what-failed).
