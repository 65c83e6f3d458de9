# Mapping stateless HTTP requests onto sessions

## Problem

The kernel accepts calls only within a session. An HTTP caller has none, may reach a different node each time, and
still needs its call to run once when a leader fails in the middle of it.

## Options

At first only the last was built; the others were reasoned about. In all of them the gateway runs the client library over an
in-process transport, so there is one implementation of resending.

| Option | Cost |
|---|---|
| A session per request | Three commits per call: open, import, call. |
| A generated idempotency key on every call | Every result is stored for the key's retention time, 24 hours. |
| A numbered session per node, token and shard | Cheapest. But a session admits commands in order, so one suspended component with a full queue would block the token's requests to the whole shard. |
| A numbered session per node, token and component | Requests to different components are independent. The first call to a component takes five round trips, and the node keeps a session until it has been idle for 2 to 4 minutes. |

Calls with an `Idempotency-Key` use a second session per token and component, which all nodes share.

The gateway caches each name. A time limit would put the control group on the path of calls, and a check on
`Terminated` would miss one-way messages. So the gateway monitors the component and forgets the name when it terminates,
which is the only time that `deploy` binds a name again. That proved [too late](sequential-requests.md#names).

## Measurements

One run each of `vatwork bench call --concurrency 1024 --warmup 4 --duration 6 --interface ...`: 3 nodes and 6,000
components, on a shared 32-core machine with a load average near 95. They show the order of the three interfaces, not
their capacity.

| Interface | Calls/s | p50, ms | p99, ms |
|---|---|---|---|
| `grpc` | 33,400 | 27 | 81 |
| `http` | 5,400 | 110 | 832 |
| `http-keyed` | 4,200 | 123 | 826 |

With 4 generator threads and 8 s of warm-up, `http` reached 8,800 calls/s. When four benchmarks ran at once on that
machine, `grpc` sustained an offered 5,000 calls/s and HTTP delivered only 1,100 to 2,400, with 60 components as well as
with 6,000. A profile of the nodes' I/O threads with 60 components was flat: 43% in the operating system, and TLS
handshakes were visible because the generator opens connections as latency grows. With 6,000 components, RocksDB
insertion was the largest item, and node memory was 163-176 MB against 122-127 MB for `grpc`.

With `http-keyed` at 300 calls/s under kills, pauses and partitions, the checker passed on each of the 6 runs whose
verdict was read, but several runs had latencies of 9 to 14 s. The first guess, slow resending after the fault, was
wrong: in four sampled runs the generator already held 400 to 650 descriptors three seconds before the fault, and used
about half a core on the overloaded machine while it kept opening more connections. Opening its connections beforehand
has not been tried.

## Closing the gap

Four changes followed. Each figure is one run.

| Change | Evidence |
|---|---|
| The generator opens its connections before the load | It no longer collapses: unchanged nodes on three 2-core machines served it 13,900 calls/s. |
| One numbered session per shard, which *sheds load*: the kernel stores a refusal under the sequence number of a call to an overloaded component, so later calls proceed. A first call takes three round trips. | Log bytes per call fell from 495 to 315. |
| A forwarding node resets its clients' route when requests stop, not every 3 s. Each reset had refetched the monitor of every cached remote component. | Measured only with the previous row: 13,900 → 16,500 calls/s and 188 → 141 µs per call, although the new build lacked link-time optimization. |
| Gateway threads, one for every two cores | On 16 cores, 69,000 → 134,300 calls/s, for 6% more CPU per call. On 2-core machines HTTP did not change beyond the noise, but `hub` through gRPC rose from 32,200 to 46,900. At 3,000 calls/s they cost 1 to 10% more CPU. |

Each gateway thread has its own single-threaded runtime. One multi-threaded runtime was only reasoned about: it runs a woken task
next, so each request would leave in a frame of its own. Keyed calls keep a session per component, because a refusal cannot be stored
under a key, and without that a delayed duplicate could run after the caller was told that nothing was sent. Dropping the monitors in favour of a
termination check at admission was rejected too: a keyed call that was resent could then run on both the old and the new component.

The result is in the [comparison with Restate](restate-comparison.md). On three 2-core machines, `http` reached 19,700, 17,800 and 17,500
calls/s, and `http-keyed` 15,700, 14,500 and 14,300.

## Exact integers

`serde_json` parses an integer beyond 64 bits as a float. Its `arbitrary_precision` feature would change number handling
for every crate in the build, and parsing through `RawValue` scans the text once per nesting level. Neither was measured.
Arguments are parsed with `jiter`, which has big integers; results are written with `serde_json`, which prints 128-bit
integers exactly. A property test round-trips random values against the components' codec.

## Field order under an idempotency key

The kernel compares a hash of a command's bytes, so a retry whose serializer ordered the fields differently got a conflict. The kernel
never parses a body, so the gateway, the command line and the Python client sort the keys instead. They do so only for keyed calls,
which leaves the others' cost unchanged. The cost of sorting was not measured. Python sorts sets too, because their order differs between processes.
