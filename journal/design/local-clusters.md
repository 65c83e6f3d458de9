# Local clusters and process fault tests

## Addresses

Concurrent clusters need free ports that stay free while a node is down. The options were only reasoned about:

| Option | Drawback |
|---|---|
| Ports chosen by the operating system on 127.0.0.1 | Any outgoing connection or other cluster can take the port of a killed node. |
| Lock files over a fixed range | The locks end when `cluster up` exits. |
| A random address in 127.0.0.0/8 per cluster (chosen) | Linux only; other systems use 127.0.0.1. A program that binds the wildcard address can still take a port. |

## Process identity

The launcher asks the kernel which process holds the lock on a node's pid file (`F_GETLK`), so it never signals a reused
process ID. A node that it starts watches a pipe and exits when the launcher dies, unless it was detached. The parent-death
signal was rejected because it fires when the spawning *thread* ends.

## Partitions

A proxy in front of each peer port reads the sender's ID from the plaintext handshake, and discards bytes in blocked
directions. That takes one listener per node instead of one per pair, and no privilege. The proxy acknowledges what it
discards, so these partitions exercise heartbeat timeouts but not TCP's own.

## What the tests found

- Of the 17 process fault tests, 15 passed in their first run. The other two lower the log truncation threshold to 1 MiB,
  and each node that truncated panicked: the search for the middle of a small group's log ran past its last size checkpoint.
- `cluster up` waited for a removed node to become ready, and would then have stopped the nodes that it had started.
  A removed node now exits with code 0, and a failed `cluster up` leaves the others running for diagnosis.
- Some waits for progress after a restart or a handover took 2 to 6 s instead of 0.3 s, in test builds at a load average
  above 60. Recompiling the module at low priority is the suspected cause; it was not confirmed.
- `cluster up` within 150 ms of a SIGKILL found the dying process still holding its lock, did not start it, then found it down, and took that for
  intended. It now starts any node that exits while it waits, unless it had started that process itself.
