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

Everything is a lease of one of six budgets: two of connections, and four of memory. A budget that is short evicts the oldest lease of its largest owner, by closing that connection.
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

## Review: eviction of honest clients

The budgets held against the loads above, but a review found that eviction also reached clients that did nothing wrong. Each case has a test.

| Load | Result | Change |
|---|---|---|
| 3,000 HTTPS requests at once, each on a new connection; 600 under `ulimit -n 4096` | 1,271 and 320 were answered. The released build answered all. | Handshakes borrow half of the unused limit of authenticated connections, up to 4,096. All are answered. |
| Uploads of one token that each take over 2 s, and together exceed its share | Each retry evicted the oldest, which was closest to its end, so none could finish. | An arriving chunk renews its lease. Only a transfer that has stopped is evicted. |
| HTTP calls that wait for promises, with 64 MiB of bodies | The token's gRPC streams ended at each frame above 4 KiB, for as long as the calls waited. | Frames and bodies have separate budgets. A token gets 32 MiB of bodies, as in the released build. |
| More open HTTP calls than the budget holds, about 30,000 | The oldest connection closed, which left up to 1,024 outcomes unknown. | A call gets 429 once its token uses 7 times what is free. Eviction remains for streams and unread refusals. |
| One connection more than the limit | The oldest closed, even if it was the one in use. | A request renews its connection's lease. |

Pausing `accept` while the oldest handshake is young would serve a burst of any size, but a flood would then fill the kernel's backlog, which no address has a share of. Reasoned only.

One unfinished HTTP/2 frame of 256 KiB on each of 4,000 connections held 1,203 MiB. Large frames only save writes, so now 1 in 64 of the permitted connections get them, and the others the
default of 16 KiB: 307 MiB. An HTTP/1.1 head is limited to 16 KiB for the same reason, as one of HTTP/2 always was.

Wrong guesses: the gateway's own gRPC framing had no fault that `grpcio` could show (status codes, half-close, deadlines, a compressed message), and the released Python client passes its tests of calls.
The timer of heads does not start during a long call.

| Load on one node | Result |
|---|---|
| 256 unfinished frames of 8 MiB | 248 refused; peak 158 MiB |
| 16,600 idle connections; 4,300 under `ulimit -n 4096` | `/healthz` answers within 30 ms; 5,149 and 1,029 descriptors; peak 118 MiB |
| A head that never ends | Closed after 30 s |

## The tests' limit

The tests first judged by `RLIMIT_DATA` at 512 MiB. On a loaded machine the test of unfinished frames lost its node in 7 of 107 runs, and at a load of 290 in 7 of 8, which first looked like a leak.
Samples showed 208 MiB resident and 510 MiB of address space when it aborted. That limit also counts stacks, reserved buffers and the allocator's returned pages, which were at least 199 MiB in each of the seven tests.
So it had allowed at most 313 MiB of memory, and less by chance. The tests now require a resident peak of at most 312 MiB, and keep a limit of 1,024 MiB only to protect the machine. They no longer bound unused address space at 512 MiB.

## What remains

Each connection holds about 60 KiB in the libraries' buffers, and more during an unfinished TLS handshake. Only the number of connections bounds that.
A burst of more than 5,120 simultaneous handshakes, or a flood from the same address, still evicts those of honest clients.
