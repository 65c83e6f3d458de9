# Retry storms: pacing, a background class, back-off and quotas

The first two sections' figures predate deferred segments, and are from `cargo bench -p vatwork-kernel --bench kernel storm` and `loop`. They are deterministic and in simulated rounds of 1 ms,
in which each shard runs one slice. The hub can serve about 40 retries a round. They compare mechanisms and predict no real latency.

## One retry for each waiter

5,000 waiters in 200 shards hold 200,000 promises of one hub, and each calls again as soon as it is told. A client calls the hub throughout.
Round-robin between senders is always on.

| Pacing | Background class | Rounds to finish | Worst ordinary call, rounds | Longest queue |
|---|---|---|---|---|
| no | no | 5,617 | 141 | 171,412 |
| yes | no | 4,970 | 1 | 601 |
| no | yes | 5,681 | 1 | 173,546 |
| yes | yes | 4,970 | 1 | 600 |

- Fairness between senders is not enough: an ordinary caller still waits for one turn of each of thousands of retrying senders.
- Either mechanism alone protects that caller here. Pacing also finishes 12% sooner, because a retry served in the batch in which it arrives
  is never written. The background class stays because it does not depend on the control loop's lag, and covers retries after any rejection.
- Per-sender order still holds: an ordinary message raises the priority of the retries ahead of it in its lane.
- The rate falls linearly with the hub's queue delay. An on/off controller was considered and not built: with a lag of about 10 ms
  it would leave the hub idle for part of each cycle.
- Resolvers are stored in arrival order, so releasing them in that order would send about one rejection per frame. The sweeper reads ahead
  and releases by destination: 13,461 frames in all, for 200,000 rejections, 200,000 retries and their acknowledgements.

## Components that retry for ever

One caller answers each rejection with one or two calls to a target that always fails. Calls delivered in 20,000 rounds:

| Back-off | Quota | One retry each | Two retries each | Watchers left, two each |
|---|---|---|---|---|
| no | no | 10,000 | 1,093,795 | 546,952 |
| no | yes | 10,000 | 1,086,245 | 543,177 |
| yes | either | 31 | 965 | 483 |

- The quota gains nothing here, because the backlog forms among the caller's own notifications and not in the target's inbox. It is for
  senders that outrun a slow or suspended target.
- Each call carries the length of the chain of rejections that led to it. Delays of one caller and callee add up; independent delays would
  let a doubling caller double once per delay. It still gains one watcher for each maximum delay.
- An upgrade rejection of a new incarnation restarts the chain. Otherwise a correct waiter would be slowed from the third upgrade on.

## On real machines

`settlement --scale 0.25 --rate 4000`: 50,000 waiters, on the 12 machines of [the tail latency entry](upgrade-tail-latency.md). One run each.
Latencies are the worst 1-second p99 in ms; before the upgrade, bystanders saw 16-24 ms. The background class now includes deferred segments.

| Protection | Hub's callers | Bystanders | From the switch to the last retry, s |
|---|---|---|---|
| Round-robin between senders only | 3,866 | 44 | 4.1 |
| Pacing | 742 | 29 | 3.8 |
| Background class | 3,530 | 44 | 6.2 |
| Both, the default | 33 | 28 | 3.3 |
| Both, with `retry_on_upgrade` | 31 | 31 | 6.2 |
| Durable resolvers | 21 | 21 | No retries |

- The simulation was wrong that either mechanism is enough. With pacing alone the callers waited for 0.5 s; we think that their few sessions each got
  one turn among all retrying senders. Without pacing, the retries fill the hub's inbox to the length at which clients are refused.
- The last two rows reused a cluster that had already compiled the module. `retry_on_upgrade` makes the same 50,000 calls, so it gains no time:
  its use is to stop a second retry. Its longer storm is not explained; a naive run on that cluster was as slow for each waiter.
- Pacing by the hub's queue alone ignores the waiters: with all of them in one shard on a loaded machine, their callers waited for 1.5 s.
  The rate now also falls with the destination's unacknowledged items.
- A doubling caller had 434 watchers after 8 s. A delay that grows with the backlog would end its growth of one a second. It was not built,
  because a correct caller with many promises to a failing target would then wait exponentially long.
