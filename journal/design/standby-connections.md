# Standby connections

## Problem

When a leader's machine falls silent, its successor announces itself only to the clients that are connected to it. A Rust client that was
connected to the old leader alone waited for its own ping timeout of 600 ms, however fast the election was. A Python client whose only stream
led to the silent node waited 2 s, or up to 7 s for a saved call. Through any other node, it waited 50 ms after the route's reset.

## Rust: connect to the replicas

| Option | Further connections of a client with one shard; with all 80 | Verdict |
|---|---|---|
| Every replica of each used shard | 2; 0 | Built. It needs no change of the protocol, and no handshake during the failover. |
| One other node, which relays every election | 1; 0 | A successor tells only its active peers, so that node would have to monitor the client's shards. The client would still have to connect to the successor. |
| The replicas, but only after 40 ms of silence | 0; 0 | All of a leader's clients would handshake with the successor at its busiest moment. Real machines are often that silent, so the connections would soon exist anyway. |
| Shorter ping timeouts | 0; 0 | Pings from every waiting client, and the client would still not know the successor. |

Only the first was built; the verdicts on the others are reasoning. Connections belong to the client, so further sessions add none. They open 1 s
after a shard's first use, which spares commands. The control group has none, because all clients would meet on its replicas.

`vatwork bench settlement --nodes 80 --scale 0.05 --rate 300 --session-count 400`, one run on one machine, counted with `ss` over 62 s: the 400 independent
clients and the generator's own had 1,350 connections, or 17 for each node, of a limit of 16,384. Of those open throughout, 568 carried traffic. The 633 others
had 3 to 9 packets each, mostly 4, from the node's ping every 60 s: 0.7 packets a second for each node. The client sends nothing on them, and has no timer while none is missing.

With the 100 ms failure detector, the slowest call of `vatwork bench settlement --nodes 9 --scale 0.05 --rate 1000 --session-count 60 --faults pause`
took 673, 637 and 682 ms without standby connections, and 212, 217 and 134 ms with them. The runs alternated, with the tests' build on 12 cores.

A standby connection changed one rule: a replica that refuses the token for 2 s no longer fails a client that is connected elsewhere.

## Python: a second stream

A gRPC stream costs Python three threads, so 80 are too many, and the client keeps sending through one forwarding node. If that node lives, it learns
of the election, and the client now resends at once when a reset names a new leader. If it is the silent one, leader or not, the client has to detect that itself.

While a request is unanswered, 40 ms of silence cause a ping, and 40 ms more a ping on a standby stream to another node. If the standby answers first, the two
swap. That precedes the election, so the new node is already waiting for it. Comparing two nodes needs no estimate of the round trip, and a pause of the client or of its network causes no switch.
An idle client sends nothing, and one with a long call five pings a second.

A wrong switch costs a resend, and the old stream stays as the standby. Its delayed attempt can redirect a saved call's outcome, so a response there brings the next fetch forward.
Each switch doubles the timeout for 10 s. Doubling only after a provably wrong switch would never finish a large result on a slow link.

Milliseconds from the successor's log record to the next result, with 12 nodes on 6 cores and SIGSTOP of the leader, in three failovers. The nodes were the same for both clients, and took 630 to 730 ms to elect.

| The client's first node | Before | After |
|---|---|---|
| The leader | 1,395; 1,306; 1,326 | 9; 14; 12 |
| Another replica | 55 to 59 | 9 to 14 |
| Any other | 7, and 56 to 68 | 10 to 14 |
