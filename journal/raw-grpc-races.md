# A delayed release, and a predecessor without a process ID

**Found by** a model acting as tester, with raw gRPC clients that break rules 1 and 6 of the manual. **Not fixed.**

**A release that a paused node delays removes a newer import.** The shard sees two imports and then the release. A correct program can send exactly
that, and its reference must then be freed. Counting imports would count their resends too, and leak. The next call is refused without any effect, and
another import now [restores the same name](reused-session-names.md).

**A dead process's call runs after its successor's, if neither sent a process ID.** The successor's open has the same bytes as a delayed duplicate of the
predecessor's, so fencing at an open would stop correct clients after a failover. Offering the successor distant sequence numbers, and fencing at their first use, avoids that.
But clients without a process ID conclude that every command below `next_sequence` was admitted, so they would drop unsaved payments.
Refusing such opens would stop the clients of release 0.1, which must work with newer nodes. Any other fix needs an identifier from the client, which is the process ID.

**Tests.** `known/release_removes_new_import` and `known/unfenced_predecessor` are expected to fail.
