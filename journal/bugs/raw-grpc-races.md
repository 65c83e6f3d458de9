# A delayed release, and a predecessor without a process ID

**Found by** a model acting as tester, with raw gRPC clients that break rules 1 and 6 of the manual. **Only the first is fixed.**

**A release that a paused node delays removed a newer import.** The shard sees two imports and then the release. A correct program can send exactly
that, and the first analysis assumed that its reference must then be freed. But only roots, `Admin`s and the `Spawner` can be imported, and none of them keeps an object alive.
So a name that is imported while the session has it now stays until the session is closed. That costs one reference, 192 bytes of quota, for each such component.

**A dead process's call runs after its successor's, if neither sent a process ID.** The successor's open has the same bytes as a delayed duplicate of the
predecessor's, so fencing at an open would stop correct clients after a failover. Offering the successor distant sequence numbers, and fencing at their first use, avoids that.
But clients without a process ID conclude that every command below `next_sequence` was admitted, so they would drop unsaved payments.
Refusing such opens would stop the clients of release 0.1, which must work with newer nodes. A temporary refusal on other connections, which only a live process would answer, fails too:
clients resend after a timeout, so a paused node can hold any number of a dead process's resends. A permanent one would stop a correct client that repeated its open
on a second node and then returned to the first. The shard receives the same requests in both cases, so any fix needs an identifier from the client, which is the process ID.

A second model checked that argument. It holds for the shard, and for a predecessor that is still alive: two processes without IDs can send exactly what one process sends on two connections.
It misses one option for a dead predecessor. After each such open and each failover, every node could close the older connections that submit to the session, since only a live client completes a new TLS handshake.
That was not built. It needs a new exchange between shards and nodes, interrupts the other sessions of those connections, and still does not fence a predecessor that was only paused.

**Tests.** `delayed_release_does_not_remove_a_newer_import` and `known/release_removes_new_import` pass. `known/unfenced_predecessor` is expected to fail.
