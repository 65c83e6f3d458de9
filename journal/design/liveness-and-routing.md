# Liveness and routing

Figures come from the in-memory driver of `crates/host/tests/cluster`, in simulated time: 0.5 ms per
link, 1 ms per sync, no CPU cost and no connection set-up.

## Problem

Any node must route around a lost leader within 1.5 s, yet an idle node in a cluster of 1,000 may use 1%
of a core. At about 50 µs a packet, heartbeats every 150 ms to all peers would take a third of a core for
sending alone.

## Options

- **Heartbeats with every peer that has recent traffic** (reasoned only). With components spread evenly,
  every node has recent traffic with every other, so this is the full mesh as soon as there is load.
- **The control group announces leaders** (reasoned only). Failover would depend on the control group.
- **Heartbeats within groups, and probes on demand elsewhere** (chosen). A peer that owes a reply is
  probed after 300 ms of silence. Kernels mark pure acknowledgements as needing no reply; otherwise each
  would draw a probe and its answer, doubling the packets of sparse traffic.

The busiest node of an idle cluster, over 10 s:

| Nodes | Packets sent per second | Active peers |
|---|---|---|
| 3 | 13 | 2 |
| 12 | 15 | 7 |
| 80 | 28 | 8 |
| 300 | 15 | 7 |
| 1,000 | 21 | 7 |

80 and 1,000 are not multiples of 3, so a few of their nodes replicate with 4 or 3 peers instead of 2.

The slowest call after a leader's power loss, over 40 crashes each:

| Caller | Least, ms | Median | Most |
|---|---|---|---|
| A client of a follower | 654 | 746 | 915 |
| A client of a node without a replica | 654 | 746 | 915 |
| A kernel on a node without a replica | 655 | 736 | 916 |

Timeouts count ticks instead of comparing clock readings. A node that was itself paused therefore does not
conclude that its peers are dead.

## What each mechanism gains

Each was disabled by itself, and the tests were run.

| Disabled | Result |
|---|---|
| Relaying through a follower | With one link cut, both shards keep their majorities, but calls between them stall |
| The header flag that says "I have timed out on you" | The relay test fails. The flag is how a node that hears the leader learns that it is not heard |
| The log entry for a batch that only reads | An isolated leader answers a read |
| Packet sequence numbers | A lost request waits for the periodic route reset (up to 3 s) instead of the next heartbeat (under 250 ms) |

At first no test noticed the last one, because the periodic reset hides every loss in the end.
`a_lost_request_or_response_is_detected_with_the_next_heartbeat` was added for it. Sequence numbers also
replaced a planned "connection lost" input, which would have had to reach both ends of a connection.

## A wrong guess

Heartbeats come from the host's thread so that a busy worker thread does not look dead. Review showed the
converse: a worker blocked on its disk would look alive and keep its leaderships indefinitely. The host now
stops sending when a worker has not read its queue for 3 s.

## A route that carries only replies

Simulator seeds 53,865 and 73,677 on `5ebd915` never finished a forced recovery. A restarted node guessed a destroyed node as the forced
shard's leader, and sent it only answers. Those expect no reply, so it never probed that node, and each answer kept the route from
being evicted. By reasoning, acknowledgements have the same fault after an ordinary failover whose announcement is missed.

Now a frame that expects a reply, and does not come from the next hop toward its shard, makes that hop owe a reply. This costs no
packet while both directions use the same link. Invalidating routes when the map marks a node as down was only reasoned about: it
would depend on the control group.

## Details as of 0.4

Nodes that share a shard exchange a packet every 150 ms. Any other peer is probed only while it owes a
reply, and its connection closes after 60 s without traffic.
