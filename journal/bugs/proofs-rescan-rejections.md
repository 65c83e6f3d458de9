# Each proof rescanned its receiver's delayed rejections

Found by a model acting as tester, without a fault. A hub had 5,000 errors in back-off, and received 5,000 messages with an unrelated proof. A call to another component of the shard took 2.6 to 3.0 s, against 0.01 s without the proofs. In one run with 20,000 errors and 10,000 proofs it took 8.9 s, and the leader changed.

Since a proof [leaves multiplied retries in back-off](proofs-multiply-retries.md), `release_delayed_results` loaded and skipped every delayed watcher for every proof. Before, the first proof emptied the set.

The leader now indexes the delayed errors by callee, so a proof visits only the watchers that it releases. The cost: a new leader reads each delayed error's watcher and promises once.

Test: `known/proofs_rescan_delayed_rejections`.
