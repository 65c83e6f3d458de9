# Refusing the excess

## Problem

At three times capacity the excess [waited in the client](backpressure.md), unacknowledged and without bound. The application got no
refusal, because a numbered command cannot be withdrawn without leaving a gap.

## Options

| Option | Verdict |
|---|---|
| Refuse after a timeout in the client | Reasoned only. A failover or a slow disk would look like overload, and a sent command's outcome is unknown. |
| The shard refuses all of the excess | Happened by accident, below. A refusal crosses the same network, gateway and log as a cheap call. |
| The shard refuses a little, and each client turns that into a limit that it applies before numbering a call | Built: `kernel/src/flow_control/overload.rs` and `client/src/limiter.rs`. |

The limit counts unanswered calls, not unacknowledged ones, because `chain` acknowledges at once and queues further in.

## Attempts

Three 2-core machines, four generator threads, `--on-refusal drop`, 5 or 6 s after 4 s of overload. A cell has thousands of messages/s and,
in brackets, the p99 of accepted calls in ms. *Peak* is `--concurrency 3072`, run just before each overloaded run. Every run passed the checker.

| | `hub`, 240,000 offered | `call`, 360,000 | `chain`, 150,000 |
|---|---|---|---|
| Peak of attempt 1 | 67 | 115 | 49 |
| 1. Shed every call that waited 50 ms (330,000 and 400,000 offered) | **7** (679) | **62** (97) | 36 (307) |
| Peak of attempt 2 | 75; 71; 66 | 119; 113; 112 | 43; 41; 43 |
| 2. At most 24 in a slice, after 100 ms; a backlog of 16,384 instead of 90,000; a cut in proportion to the wait to be sent | 61; 65; 57 (129 to 173) | 107; 120; 106 (**1,102 to 1,254**) | 47; 41; 40 (**2,501 to 4,623**) |
| Peak of attempt 3 | 71; 76; 72 | 112; 99; 86 | 42; 20; 31 |
| 3. The cut follows the delay of acks; marks are weighted by delay; one cheap call is shed in a slice (kept) | **56; 55**; 68 (144 to 203) | 135; 109; 108 (154 to 197) | 45; 21; 38 (526; 1,748; 329) |

1. This collapsed. The first second's backlog made a round trip take seconds. The limit was cut once in each, and doubled every second,
   so it never fell. Meanwhile the shard spent its time on refusals, which kept every call overdue.
2. `call` queued in the network and the gateways, where neither signal saw it. In `chain` we suspected a popular inner component: it gets one turn in a
   round, so four refusals for each accepted call are far too few.
3. Its three changes were measured together, but each concerns one workload. Shedding less did not help `hub`, so our guess that
   refusals caused its loss was wrong. [The cause](#results-that-outlive-the-write-buffer) was found later.

Also tried, in the kernel's tests: 16 refusals for every mark lost 7% of the throughput, and weighting a session's marks lost 12%. Sampling a lane
only when it had no sample left let a slow component's latency reach 651 ms instead of 200. At first, consecutive batches
could add up to an overload; an empty queue now ends a burst.

## Other results

One run each, on the same machines.

| Case | Result |
|---|---|
| `settlement --scale 0.05`, 150,000 offered | 52,300 messages/s against a peak of 48,300, with p99 310 ms. Attempt 2 had 4,470 ms at 180,000. |
| `hub` from 30,000 to 240,000 and back | p99 by second: 1,236, 385, 120, 161, then 63 and 17 ms. The first second is a tolerated burst. |
| 500 calls/s beside the `call` flood (attempt 2) | None refused; p99 77 ms. |
| Python, at three times its own peak (attempt 2) | 11,000 calls/s against 10,600; p99 167 ms; 96 MB. |
| HTTP `chain`, 12,000 connections (attempt 2) | **18,500 against 25,700**; p99 4,170 ms. Attempt 3: **18,800 against 27,500**; p99 868 ms. |
| HTTP `call`, 75,000 offered, 12,000 connections (attempt 2) | 41,800 against 25,900 with 2,048; p99 561 ms. Only 3% of the excess got a 429: the rest found no idle connection. |

An HTTP client has no limiter, so each of its refusals costs the gateway a request. Under overload the streaming generator used at most 218 MB after
attempt 1. A node's peak was 200 MB after the first round, and 409 MB after 26 consecutive runs on one cluster,
the last with 12,000 connections. We do not know why `chain`'s peak halved in one round.

## Bursts across failovers

[The audit](audit.md) offered 12,000 calls/s to a component that serves 1,000, and changed the leader every 5 s. Accepted calls took 19 s at the median,
because each new leader allowed a second of burst on top of the queue that it inherited. Starting the whole shard as overloaded was considered, but a suspended
component's queue would then make every failover refuse its neighbours' calls. So only the inherited lane loses its allowance.

## Results that outlive the write buffer

We first blamed `hub`'s loss on small frames, but with larger ones it served 72,000, 80,000 and 67,000 calls/s, against 72,000, 90,000 and 64,000. The clue was that an
overloaded run used 25 µs of CPU per call instead of 19, even when it was as fast. The extra time was in the state writer of all three replicas. A client's
discard waited 100 ms in the ingress queue like any call, so results filled the [write buffer](state-write-buffer.md) before their deletions could cancel them.

A discard now overtakes queued commands that it cannot affect. The two versions alternated every 8 s in one run at 240,000 offered, on three 2-core machines.

| | Thousands of calls/s, by 4 s step | State writer and RocksDB, % of a core on each replica |
|---|---|---|
| Peak, before and after | 117; 111 | 0 |
| In order | 94; 80; 97; 104; 111; 106 | 7 to 28 |
| Overtaking | 92; 99; 114; 114; 87; 109 | 0, after the first burst |

That removes the writes, but the gain of 4% is within the noise, and about 10% of the peak is still lost. The rest was not attributed.

## Recovery, and refusals by HTTP

The collapse [at scale 10](headroom.md) does not recur. [Its two busiest shards](hot-nodes.md) were offered 36,000 messages/s, then 100,000 for 6 s, with every refused call
repeated. In steps of 2 s they served 76,000, 76,000 and 77,000, then 72,000, 63,000 and 48,000 while the backlog drained. The next step had the normal p99.

HTTP `chain` at 90,000 offered served 22,500 to 34,100 messages/s by step, against a peak of 25,500, so its loss did not recur either. In half of those steps each 429 was delayed by
900 ms. That more than halved the packets that a node received, but no change of goodput followed its period, and it makes refusals slow. It was not kept.
