# One saturated node led every shard, beside idle ones

- **Found by:** a model acting as a tester, after runs on 80 machines had shown calls of up to 56 s.
- **How it showed:** Three nodes with one shard each were 50% busy. Two of them lost half of their time for 0.6 s, in turn. The third then led all shards at 99%, and the others were 7% busy. Calls took 13 to 27 s, with up to 3 million refusals.
- **Cause:** A starved node handed every shard to the least starved voter, without regard to load. Saturation was no reason for a transfer, and vetoed one. Failback waited for 90 s, which restarted whenever the preferred node's decaying peak exceeded the leader's.
- **Fix:** Followers report [their workers' load](../design/worker-load.md), and [one function](../design/leader-choice.md) compares the expected delay on each voter, for starvation and for load. The veto is deleted.
- **Failed attempts:** Three bounds on the number of leaderships, which that entry lists.
- **Tests:** The first three in `crates/host/tests/cluster/leader_balance.rs`, and `a_saturated_and_starved_node_does_not_keep_every_shard`, which was an expected failure. All four failed without the fix.
  The original script held in one run, with no refusal and a slowest call of 42 ms, on a debug build and a busy machine.
- **Changed test:** One asserted the veto: a CPU-bound worker that lost 30% of its time kept its shard. It now asserts the handover.
- **Cost:** See that entry.
