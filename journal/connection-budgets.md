# What a connection can make a node hold

Any token could make a node hold 2.15 GB with 256 unfinished gRPC frames. 16,600 idle TCP connections without a token locked out `/healthz`, and 4,300 under `ulimit -n 4096` made
storage fail to open a file. Each existing limit was for one stream or one token, and a client could multiply it.

Listing every buffer found more of the kind:

| Buffer | Bound before |
|---|---|
| tonic's decoder and encoder, which keep the capacity of a stream's largest message | 9 MiB for each idle stream |
| Unread gRPC responses while the node's limit was exceeded | 256 KiB and one response, for each stream |
| Unread HTTP responses, and open requests without a token | None |
| HTTP bodies | 32 MiB for each of 1,024 tokens |
| Handshakes on the peer address | 1,024 idle sockets blocked all peers for 10 s at a time |

## One mechanism

Everything is a lease of one of five budgets: two of connections, and three of memory. A budget that is short evicts the oldest lease of its largest owner, by closing that connection.
Closing is the only action that also frees what the HTTP/2 and TLS libraries hold.

| Option | Outcome |
|---|---|
| Make a stream wait for the budget | Reasoned only. HTTP/2 then buffers its 1 MiB window for each connection, outside every budget. |
| Refuse newcomers | The old design for connections. Whoever comes first keeps the slots. |
| Always evict | Used for connections and open requests. For large transfers, honest clients of one token would evict each other and none would finish. |
| Refuse, unless a transfer is older than 2 s | Used for bodies and responses. A frame is charged its whole declared length, so an admitted one can always finish. |

A fixed share of a quarter would let four tokens fill a budget. A token may instead use as much as stays free, which is the dynamic threshold of shared-memory switches: one gets half, and some is always left.

Open requests have a budget of their own. In a shared one, the oldest leases would be the long-lived streams of healthy clients.

## Libraries

A wrapper around the request body could have charged tonic's decoder, but not freed its buffer. The gateway therefore reads and writes gRPC's 5-byte prefix itself; `grpcio` and tonic clients test it.

hyper's `header_read_timeout` also runs while a connection is idle. A pooled HTTP client would then race with the close, and a call without a key would have an unknown outcome. So the timer wraps the
stream and starts with a head's first byte.

A test expected that a connection that reads none of its 20 KB responses is closed. It is not: the last response fits in the TLS buffer, and the connection then holds no more than an idle one.

## Measurements

One node with `RLIMIT_DATA` at 512 MiB, in a development build. The released build exits in each case.

| Load | Peak resident |
|---|---|
| 96 unfinished frames of 8 MiB and 96 unfinished bodies of 2 MB | 171 MiB |
| 96 idle streams that each sent one frame of 8 MiB | 84 MiB |
| 512 idle connections on each listener, under `ulimit -n 512` | Not measured; fewer than 256 descriptors are open |

`echo_throughput`, three alternating runs of development builds on a busy machine, so the table gives the gateway's CPU time relative to the unchanged client's. A frame costs about 1 µs more, for one lease.

| Calls in flight | Before | After |
|---|---|---|
| 1 | 0.93, 0.92, 0.93 | 0.97, 0.97, 0.97 |
| 32 | 0.69, 0.70, 0.68 | 0.70, 0.66, 0.67 |
| 1,024 | 0.60, 0.54, 0.49 | 0.51, 0.48, 0.46 |

## What remains

The libraries' buffers of a connection are bounded only by the number of connections: up to 256 KiB for one HTTP/2 frame, and 64 KiB for TLS.
A flood of new connections from one address evicts handshakes of honest clients behind the same address, if it opens 1,024 within one handshake's duration.
