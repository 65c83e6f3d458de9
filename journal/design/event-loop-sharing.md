# Which thread runs the event loop

## Problem

With 80 nodes and 25,000 messages/s, a node gets about 300 messages/s, so almost every message has a log entry of its own. Each input crossed up to
three threads: gateway, event loop and worker. A call woke a thread 24 times over the cluster. One thread for everything avoided that, but
[a long delivery then stopped the heartbeats](../bugs/large-commit-failovers.md), and a busy node used only one core.

All figures are from release builds without link-time optimization, on 6 reserved cores of a 32-core VM whose other cores were compiling. Its caches are
cold at each wake-up, so CPU time varies by a third with the neighbours' load. Counts of wake-ups, packets and syncs do not.

## The floor

One call that commits by itself on three replicas, with a leader that serves the client:

| | Packets between nodes | Syncs | Wake-ups, without the disk's | CPU, µs |
|---|---|---|---|---|
| Floor with three replicas at once | 4 | 3 | 5: the request, two appends, two acknowledgements | 3 × 125 for the syncs, 6 × 80 for the packets, the client's included: 855 |
| Floor of a quorum | 2 | 2 | 3 | 570 |
| 0.3's threads, measured | 3.5 | 2.5 | 17 | 1,480 |

A sync sleeps two or three times more: for the data, the flush and, on ext4 without a journal, the inode. A sleep and its wake-up cost 28 µs.

| 600 bytes, durably, after 1.5 ms of sleep; medians of 600 | CPU beyond the sleep, µs | Wall time, µs |
|---|---|---|
| `pwrite` and `fdatasync` | 125 | 1,003 |
| The same, with the position file and the next frame's marker, as the log does | 159 | 961 |
| `O_DSYNC` | 123 | 896 |
| `O_DIRECT` and `fdatasync` | 134 | 920 |
| `O_DIRECT` and `O_DSYNC` | 119 | 809 |

Direct I/O saves 5% of a sync's CPU time and needs padded frames, so the log [still uses the page cache](segmented-log.md).

## Options

| Option | Verdict |
|---|---|
| Each worker has its own sockets | Reasoned only. It multiplies connections and heartbeats, and liveness still needs a thread. |
| A pool of threads that wait on one epoll instance and run anything, syncs included | Reasoned only. It has no hand-off at all, but kernels and guests would move between threads, and Tokio, on which the gateway runs, cannot be driven so. |
| Syncs on the worker's thread | Reasoned only. It saves about 8% by the profile, but a stalled disk would stop the leader, which today commits through its followers. |
| `io_uring` for the syncs | Reasoned only. The kernel runs each sync on a thread of its own, so the wake-ups stay. Containers often forbid it. |
| **The worker stays on its thread, and the event loop moves to it** | Built. |

The host and the workers exchange the same messages as before, so the simulator is unchanged. A worker with no work takes the event loop from a slot, and waits
for the sockets and its own queue together. For its next turn it puts the event loop back. The main thread looks every 20 ms, and not at all on an idle node. It claims the event loop if that
has been unattended for 4 ms, or if the process uses 0.8 cores, and returns it after 250 ms below 0.6. A loaded node therefore has the threads of 0.3. With several workers, the event
loop follows the inputs. At 200 calls/s on three nodes with seven workers, that saved 4 of 27 wake-ups, and no measurable time.

`Host` is not `Send`, because its own worker, which runs only the control group, holds an engine in an `Rc`. Making every engine and kernel `Send` would put locks on the path of each
delivery. So the node has one `unsafe impl Send`, on a wrapper that creates the host's only reference to that engine.

## Each change's gain

`vatwork bench call --nodes 9 --shards 9 --scale 0.1 --rate 2000 --distribution uniform --duration 3 --seed 5 -- --core-count 2`, with switches in one build, alternating twice. Each
row adds to the one before. Wake-ups are the threads' scheduler runs, the disk's included.

| Per call | CPU, µs | Wake-ups | Packets | Syncs | Median, ms |
|---|---|---|---|---|---|
| 0.3's threads | 1,479; 1,487 | 24.7; 23.3 | 3.6; 3.4 | 2.6; 2.4 | 2.3; 3.0 |
| The worker runs the event loop | 1,319; 1,341 | 16.4; 16.2 | 3.5; 3.4 | 2.4; 2.4 | 2.4; 2.8 |
| No gateway thread on two cores | 1,231; 1,287 | 13.1; 12.9 | 3.5; 3.6 | 2.3; 2.3 | 2.6; 2.8 |
| [Lazy appends to the third replica](spare-voters.md) | 911; 1,109 | 10.4; 10.5 | 2.1; 2.1 | 1.8; 1.8 | 2.0; 2.4 |
| No wake-up for a leader's own sync before an acknowledgement | 741; 1,056 | 11.1; 10.7 | 2.2; 2.1 | 1.9; 1.9 | 1.4; 1.9 |

The 741 and 911 fell in a quiet minute. The last change removes 0.3 to 0.4 of the worker's wake-ups, and the log's rose with the syncs; its gain in CPU time is within the noise.

**We expected more.** Halving the wake-ups saved 15%, not 27%. Most of a wake-up's apparent cost is the cold caches of the work that follows, which remains. And batching adapts: on
`settlement` with 9 nodes at 2,800 messages/s, the trades' median fell from 34 and 40 ms to 21 and 25, so entries became smaller, and CPU time fell only from 1,438 and 1,316 µs to 1,268 and 1,269.

`pipeline_depth` 1 and 4 changed neither figure beyond the noise there, so it stays 2.

On an otherwise idle 32-core machine, 80 nodes ran `settlement --scale 0.5`, alternating with the build before these changes. The newer build also has sync pacing from 0.8 cores, and a few changes to the kernel.

| | Before | After | With lazy appends too |
|---|---|---|---|
| CPU per message, µs | 1,651; 1,647; 1,651 | 1,455; 1,441; 1,408 | 1,315; 1,356; 1,261 |
| Trades' median, ms | 62; 63; 58 | 43; 49; 43 | 33; 45; 28 |
| Their worst p99 in the upgrade, ms | 313; 301; 476 | 329; 343; 250 | 372; 307; 289 |
| Packets per message | 4.0; 3.9; 4.0 | 4.2; 4.1; 4.3 | 3.1; 3.0; 3.1 |
| `call` at its peak on three nodes, thousands/s | 254; 226; 288 | 283; 240; 283 | 224; 258; 207 |

**The goal was half of the CPU time, and these changes give 13%, or 21% with lazy appends.** They do not move the tail in the upgrade.

## A mistake

A worker that had more work waited for its queue with a timeout of zero. `park_timeout` sleeps for the timer slack even then, about 65 µs in each turn. The checks of peak throughput missed it: `call`'s
was too noisy, and those of `chain` and `hub` compared switches in one build, which all had the new wait. The figures above include it.

## What is left

The profile of that `call` run after these changes is flat:

| Share | Work |
|---|---|
| 26% | The log writer and waking it; half is `fdatasync` |
| 19% | Waiting for sockets, and the host's turns |
| 14% | The kernel and the guest |
| 11% | The peers' sockets and TLS |
| 11% | The client's socket, HTTP/2 and gRPC |
| 8% | Raft, and applying entries on three replicas |

So only fewer entries for each trade can lower it much further.
