# Costly requests of tokens that can change nothing

A shard holds back its responses from a backup's `Capture` until its `Resume`, for 500 ms at most. A backup token that repeated `Prepare` and `Capture` raised other clients' median from 3 to 501 ms.

| Option | Outcome |
|---|---|
| A node runs the steps, so that no client sets the duration | Reasoned only. The released command could no longer take a backup, and repeated cuts would still need a limit. |
| A minimum interval between cuts | Reasoned only. It must assume the longest hold, so it would slow a `recount` of an idle cluster, which holds nothing. |
| Shorten the hold to what a budget allows | Reasoned only. After one failed attempt, each retry would spend the few milliseconds that had accrued, and fail too. |
| Charge the time for which responses wait, and delay `Prepare` until 200 ms are available | Built. |

Each token can hold a shard's responses for 1% of the time. The burst is 700 ms, so one attempt that a failover spoils never delays the next. The budget and the limit of eight cuts are for each token,
so a backup token cannot block an operator's backup.

In simulation, a token that captures every 200 ms and never resumes leaves other callers' p97 below 10 ms over a minute. On a real node, the median was 5.8 ms without that token and 5.2 ms with it
(p99: 15 and 14 ms; one run of 25 s). It got 3 of 117 cuts.

A review showed that the design had the fault of the third option: after one spoiled attempt, a backup that needs 450 ms got 200 ms
in every retry, and each failure restored the debt. Admitting every cut only once 500 ms are available fixed that, but each spoiled attempt then cost 50 s, not 20 s, and
simulation seed 470, whose attempts take either about 30 or 550 ms, missed its deadline. So only a token whose `Resume` arrived within 500 ms and still too late waits for a whole hold. That takes up to 50 s,
within the command's default timeout.

## Others of the kind

The kernel's admission counts requests, and the control group has none. One frame holds 4,096 requests, and these cost far more than a call:

| Token | Request | Limit |
|---|---|---|
| Viewer | A page of up to 1,024 rows, or a copy of the cluster map | 100 a second |
| Backup | `Prepare`, whose capture flushes a write buffer | 20 a second |
| Backup | A repeated `Read` of 64 KiB | 1,000 a second |
| Backup | A note of 8 KiB, stored for ever | 1,000 bytes a second |
| Any | `/healthz`, `/readyz`, `/metrics` and node status, computed on the event loop | One at a time |

The first four share one debt for each token on each node, checked where the request arrives and again at the leader, so that many gateways do not multiply it. `Capture` and `Resume` are exempt: delaying them would prolong the hold.

On three local development nodes, a caller's median was 2.5 ms while a viewer kept 4,000 requests for the cluster map in flight, against 2.2 and 2.4 ms without (10 s each, one run).

A client token can still take more than its share of a busy shard by opening many sessions, since sessions take turns.

## Open: the wait for a whole hold fails some simulations

Of seeds 1,000 to 13,999 at `7d7a235`, four fail with "no progress": 4979, 5053, 11235 and 13626. In the three that we traced, the unanswered request is a backup's `Prepare`, and in two
of them other shards answered theirs after 12 and 16 s. So the probable cause is the wait for a token's debt, repeated over several attempts until the simulator's 180 s for settling have passed. We did not confirm that the backup would finish. Nothing else was violated.
The node does not hold that request: it refuses it with a retry hint, and the client resends until the debt has fallen, for up to 50 s. The remedy is a shorter worst-case wait.
