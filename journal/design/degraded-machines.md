# Faults and membership changes on real machines

Seven to nine 2-core VMs ran `settlement` at 10,000 messages/s, from builds without LTO. That is about the load per node of
25,000/s on 24 machines. Each row is one occurrence unless it lists several. The checker passed in every run.

Figures are in ms, read from the benchmark's plot. Without a fault, the worst 1 s p99 over 3 s was about 20 to 55 for bystanders and
10 to 25 for the hub's callers. A stall is the slowest trade or call, where the benchmark reported one.

| Event | Scale | Bystanders' worst p99 | Hub callers' | Stall |
|---|---|---|---|---|
| Draining the hub's leader, 3M entries, 23 s | 1 | 76 | 39 | |
| The same from the hub's switch on | 1 | 192 | 229 around the switch, then 50 | |
| Adding two shards | 1 | 25 | 19 | |
| Removing a drained node | 1 | 26 | 11 | |
| Adding a node | 1 | 29 | 14 | |
| Rolling restart of nine nodes, 8 s apart | 0.2 | 108 | 32 | |
| A follower of the hub with 100 ms of delay and 2 Mbit/s, and its catch-up | 0.2 | 39; 26 | 33; 49 | |
| 20 IOPS on the hub's leader for 20 s | 0.2 | 24 | 36 | |
| A full disk on a leader; its restart | 0.2 | 71; 119 | 31; 19 | |
| A leader is killed; the hub's is; a leader is killed and wiped | 0.2 | 119; 28; 69 | 24; 87; 18 | |
| A leader cannot receive from its peers; cannot send to them | 0.2 | 1,058; 965 | 14; 16 | 1,153; 1,175 |
| A leader's machine is cut off silently | 1 | 737 | 19 | 894 |
| The hub's is | 0.2 | 47 | 786 | 803, by the plot |
| A machine is destroyed; its replicas are rebuilt 23 s later | 0.2 | 1,036; 68 | 11; 27 | 1,291 |
| Its replacement starts empty and receives four replicas | 0.2 | 31 | 21 | |
| Every machine loses power | 1 | 2,442 | 1,701 | 2,868 |

The largest node used 278 MB at scale 1. The node with the full disk exited with code 74 after 7 s, at its next flush.

## What is still visible

- **A rolling restart** doubles the bystanders' p99, probably because a successor leads twice its share until the failback.
- **A one-way partition** takes longer than a silent loss. The old leader still answers the client's pings, so by our reading the
  client leaves it only after its 1 s timeout for acknowledgements.
- **After the destroyed machine,** one shard elected its leader 0.26 s later than the other. That matches a repeated campaign; the
  reason for it was not found.
- **A leader with a slow network** kept its shards in these runs. [A later rule](starved-leaders.md#a-share-of-lost-time) covers it.
