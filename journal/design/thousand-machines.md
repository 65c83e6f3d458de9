# One run on 1,000 machines

The question was whether any cost per node or per message grows with the cluster. 996 VMs of one core ran a node each, and four of
8 cores generated load. The build was `9cbdc53`. The VMs' traffic passes through tunnels that use their own cores. Above 256
machines, a tunnel is opened on demand, which can take seconds. **Every run here passed the checker.**

## Rehearsals

1. The whole series on 80 machines of the same kind, which is also the reference.
2. 1,040 nodes on those 80 machines, 13 to a core. All were ready in 20 s, and `chain` passed at 5,200 messages/s. No limit on the size
   of the map or on connections was reached, so the large run went ahead.

## Cost per node

`chain --distribution uniform`, with 12 components and 150 messages/s per node. `settlement` cannot keep the load per node equal,
because its one hub would get 15,000 calls/s. Pairs are the median and the maximum over the nodes.

| | 80 machines | 996 machines |
|---|---|---|
| Formation, from the first start | 1.5 s | 993 nodes in 6.2 s, and all in 19.7 s |
| Idle CPU, % of a core | 0.46; 0.90 | 0.45; 1.13 |
| Idle memory, MB | 30; 33 | 34; 74 |
| Idle peer connections | 7; 8 | 7; 7 |
| Idle packets/s | 15.6; 28 | 15.6; 15.8 |
| Control leader when idle | 0.40%, 33 MB, no log entries | 0.75%, 74 MB, no log entries |
| Control log entries for formation | 5 | 13 |
| Messages/s, of those offered | 11,965 to 12,006 of 12,000 | 148,600 of 149,400 |
| CPU per message, µs | 1,382, 1,398, 1,422 and 1,426 | 941 |
| Packets and syncs per message | 7.2 and 3.8 | 4.4 and 2.4 |
| CPU per packet, µs | 192 to 200 | 213 |
| Peer connections under load | 22; 79 | 36; 995 |
| p50 and p99, ms | 24 to 26, and 61 to 72 | **346 and 2,803** |

Formation times are upper bounds: one poll of 996 nodes took 3 to 8 s.

**The lower CPU per message is not a gain.** Calls arrived in bursts, so they shared packets. CPU per packet is the fairer comparison, and
it is 1.1 times that on 80 machines. The bursts and the latency probably came from the generators' machines, each of which had 996 tunnels:
one dropped 835,000 of 1.9 million outgoing packets at its tunnel interface, and the clients resent 238,000 calls. The one node that was
examined had retransmitted 154 of 248,000 segments and had seen no election. The run was not repeated with more generators.

## Upgrades and machine losses

`settlement` at scale 1. On 996 machines, four were destroyed during the hub upgrade: two ordinary ones, the control leader, and the hub's leader
in the middle of the storm. Their replicas were replaced automatically, and every shard was healthy afterwards.

| | 80 machines, 10,000 messages/s | 996 machines, 5,000 messages/s |
|---|---|---|
| Creating 6,000 components, s | 15 | 35 |
| Request to switch, s | 14 | 33 |
| Hub pause, ms | 31 | 24 |
| Retries | 200,000 | 200,000 |
| Waiters resubscribed, s | 48 | 88 |
| Entries cleaned, s | 85 | 105 |
| 300 upgrades, s | 13 | 16 |
| Bystanders' p50 and worst 1 s p99, ms | 7.1 and 41 | 7.0 and 165 |
| Hub callers' worst 1 s p99, ms | 138 | 1,614, with the failover |
| Largest node, MB | 216 | 227 |
| Peer connections in the storm | 25; 79 | 56; 828 |
| Control leader in the storm | 11% of a core, with its other shards | 2.5%, 124 MB, 773 connections |
| Closing every contract, in the audit, s | 48 | 304 |

## What it showed

- **Compiling on a busy single core is slow**, because the compiler has low priority.
- **The control leader sent about 600 MB** by the start of `settlement`, probably nearly all modules, which every shard fetched from it.
- **Wide fan-out met the network's limit.** A contract that ends notifies about 200 escrows on as many nodes. The three stalls of the run, of 4.5, 10.6
  and 18.1 s, came during the wave of upgrades and the terminations, at least 35 s after the last machine loss. Closing all 1,000 contracts needs about
  a third of all pairs of nodes, and up to six machines then lost tunnels for minutes. The cluster kept retrying and finished with every promise settled.
  That the stalls had the same cause is likely, but was not confirmed.

## Full mesh against relays

Relays were reasoned about, and not built. Connections are opened on demand and close after 60 s, so the mesh is only as full as the traffic: the median node
had 7 to 56. Routing through a 32 by 32 grid would bound that at 62, but would add a hop of about 1 ms and a packet of about 200 µs to nearly every frame, and
make each channel depend on a third node. It would have helped only in the last phase above, where the limit was the test network's tunnels and not the nodes.
