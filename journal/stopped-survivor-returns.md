# A stopped survivor deletes the replica of its successor

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A survivor was forced, and then killed. Another, with a shorter log, was forced and confirmed 10 writes. When the first restarted, the second deleted its replica. The first then waited for the lost node's log position, so the shard was unavailable. No link was blocked.
- **Cause:** Each forced membership has removed the other survivor. [`supersedes_forced_membership`](timed-out-force-recover.md) orders them by log position, which does not tell which was forced later. It prefers the longer log, which an operator forces first, even while that replica is recovering. Before that rule, the first `Removal` to arrive decided, which was usually the serving leader's.
- **Why the rule stays:** Without it, two serving survivors often both deleted their replicas, which loses the whole shard. With it, one replica remains.
- **A possible fix:** A recovering forced replica sends no `Removal` and yields to a serving leader. It would not help once that replica has recovered. Keeping both replicas and reporting the conflict would cover both cases.
- **Open; no fix was tried.** Test: the expected failure `known/stopped_survivor_deletes_successor`.
