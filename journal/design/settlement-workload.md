# What the settlement workload consists of, and how it is checked

## Problem

The workload needs 200,000 promises that the hub decides, 3 million references, and trades that survive any upgrade or
termination. The counts are easy to reach with state that nothing depends on, but then a kernel bug changes no outcome and
the checker has nothing to find.

## Decisions

The alternatives in this section were reasoned about, not built.

**The hub's promises guard money.** Each is an escrow waiting for a contract's termination proof. Mistaking the upgrade
rejection for that proof would refund a leg of a live trade. Subscriptions to a dummy feed would load the hub equally and
test nothing.

**An escrow watches each approved contract once, not each lock.** A watcher cannot be cancelled, so a monitor for each lock
would leak two watchers per trade. Monitoring at the first lock would grow towards 5 million pairs and add set-up work to
the measured period. Markets of 200 accounts and 40 contracts give 200,000 pairs from the start.

**The trade's resolver is durable.** The alternative, an idempotent `settle_trade` that the client repeats, stores every
outcome for ever. A test shows that completed trades leave no rows.

**Evidence is a counter, not a log.** A single call returns its position among the target's deliveries, which shows loss,
repetition and reordering with one record per component. Clients know the outcome of each trade, except where its contract
is terminated, so only those contracts' trades ask the escrows to log their legs.

**The audit closes every contract.** A lost watcher looks the same as a waiting one until its promise settles. This took
30 s and 99 s in the two runs below. The logs are read before the closing too: afterwards every termination is a
requested one, and a false one would pass.

## Do the tests find bugs in the components?

The example's tests make about 1,490 runs with an injected upgrade, crash or termination. Three bugs were planted, one at a time:

| Bug | Failing tests, of 33 |
|---|---|
| The escrow releases on any outcome of `await_exit` | 5 |
| The trade's resolver is not durable | 3 |
| The escrow keeps a terminated contract approved | **0** |

The wrong guess was that terminating at every step covers every interleaving. It varies the time of the termination, but no
run delivered a lock after the proof. A lock sent to the promise of a look-up outlives its sender, so it arrives late if the
registry is slow, and its funds would stay locked for ever. A test that suspends the registry now fails on that bug.

## Mistakes in the workload, found on real clusters

- It waited under load for the contracts' count of decided promises to equal the subscriptions. Each trade in progress holds
  a resolver too, so the wait ended at scale 0.01, where trades are rare, but stalled at scale 1. Counts are now compared while idle.
- With `retry_on_upgrade` the waiter decides an additional promise for each call, and the callee's termination arrives
  as a cause instead of as `Terminated`. The first stalled the set-up, and the second was reported as 249 open subscriptions.

## First runs at scale 1

Three local nodes, one run each, on 32 cores shared with compilers at a load average of 80 to 130. They show that the checker
passes, under overload too. They do not measure capacity.

| Offered messages/s | Completed/s | Set-up | Rejections, retries | Hub pause (switch) | Resubscribed | Cleaned | Worst p99, hub callers | Violations |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 9,982 | 102 s | 200,000 each | 10.3 ms (0.66) | 25.8 s | 43.0 s | 3.2 s; 75 ms before the upgrade | 0 |
| 25,000 | 13,949 | 118 s | 200,000 each | 33.3 ms (0.44) | 105 s | 89 s | overloaded | 0 |

Exporting the references took 73 s of each set-up, with a quarter of the nodes' CPU samples in compaction. In a 6 s profile of
the second run's storm, the escrows' worker threads spent 40% of their samples in RocksDB (10% in Bloom filter probes alone)
and 7% in guest code.

## Details as of 0.4

| Check | Evidence |
|---|---|
| G1, G5 | Each single call returns its position among the target's deliveries. Each component reports its final count. |
| G2 | The hub's local names for every member, and for a sample of its objects in both incarnations. |
| G3 | Each run of each waiter's handler. Closing the contracts settles every promise that is still open, so a lost watcher is found too. |
| G4 | The incarnation and compiled version in each reply, the answer to each upgrade, and what about 2,000 old references reach afterwards. |
| G6 | Each proof, `Terminated` rejection and release of funds. They are read before the surviving contracts close. |
| Funds | Each account's final balance equals its deposit plus its committed legs, and nothing is locked. Escrows report the legs of terminated contracts. |
