# Retry storms: pacing, a background class, back-off and quotas

All figures are from `cargo bench -p vatwork-kernel --bench kernel storm` and `loop`. They are deterministic and in simulated rounds of 1 ms,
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
