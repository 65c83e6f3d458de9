# Clients lost the cluster, and libraries' defaults ended connections

Models acting as testers found these on release 0.3.

| Fault | Cause | Fix | Rejected |
|---|---|---|---|
| A Python client lost a cluster whose first nodes were gone. | It read the topology only when it opened a stream. An idle client of either language got no frame, and an idle Rust client had no connection. | A change of the nodes causes a frame on every stream. Python refreshes on a newer `topology_version`. Rust keeps one connection. | A periodic refresh: a TLS handshake per client and period, and still a window. |
| Behind a load balancer, Python waited 5 s for each silent address. | Sequential attempts, on the driver's thread. | Attempts overlap, 250 ms apart, and every second one is a configured endpoint. The driver never blocks. | Endpoints first: a node that is cut off but answers would be chosen for ever. |
| SIGTERM ended HTTP calls that had run. | The process dropped its sockets. | The gateway drains before the host's handover, so it can still forward. At every exit, also for a removal or a repair, what remains gets 503 with `outcome_unknown`. | Closing idle connections first: a request in transit then gets no definite answer. |
| 21 cancelled requests ended an HTTP/2 connection. | h2's limit of 20 resets before acceptance. | The limit of streams, 1,024. | No limit: that is the rapid reset attack. |
| 2,500 small frames ended one. | h2 charges 256 bytes for each against half of the connection's window. hyper does not expose that budget. | A window of 32 MiB; 256 MiB in the Rust client, which has one stream. | 128 MiB, which even empty messages cannot exhaust: four times the memory that a burst can take before authentication. |
| A half-closed HTTP/1.1 call was dropped. | hyper's default. | `half_close`, and a timeout after the FIN, because a client that has left sends the same FIN. | One timeout of 10 to 20 s: abandoned polls then kept their sessions and filled the quota. Watching only the socket: asyncio sends `close_notify` and no FIN. TCP keep-alive: Linux answers for a closed socket for 60 s. A TLS key update as a probe: clients limit their number. |
| A half-closed `Exchange` never ended. | Nothing counted requests. | One counter for each stream. After a route reset, it waits 2 s and ends with `UNAVAILABLE`. | Ending at the reset: most resets lose nothing. A set of request IDs: clients may repeat them. |
| The scrub opened the running database read-only, which RocksDB declares undefined. | | It opens a directory with a copy of the manifest and links to the tables. | A secondary instance or RocksDB's checkpoint (both judged from their documentation): neither attributes a missing table to its shards. |
| Default sessions buffered without limit. | | Python blocks at 128 MiB. Rust's `call` is synchronous, so it refuses, at 1 GiB; the chain of messages keeps the order. | 128 MiB in Rust: a loop of 33,000 calls would fail. |

The listen backlog is now 16,384, text files lose their byte order marks in `read_text_file`, a compressed body gets 415, and `openapi.yaml` gives each integer a format.
