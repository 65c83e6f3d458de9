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

## One rule for holds

Simulation seeds 4979, 5053, 11235 and 13626 made no progress. Their traces confirm the debt as the cause. Under packet loss a lost `Capture` is resent after 500 ms, so most attempts expire and a backup needs about ten.
Each then waited 20 to 65 s at `Prepare`, partly for holds that were shortened and expired too. Clock drift took the longest waits past the 60 s for which the other shards keep a prepared cut, which spoiled the next attempt.

Three thresholds and the special case are now one rule: **a token prepares a cut, and begins a hold, only while its debt is at most that of one whole hold.** Every hold is whole.

That alone cannot serve ten attempts in three minutes. A token that never resumes may delay 3% of a minute's calls in the test, which is three holds, and a failing backup looks the same as that token.
The difference is authority. An operator token can suspend every component, so its budget protected nobody, and it was already exempt from the other limits here. It is now exempt from this one.
A [later trace](../bugs/backup-token-simulation.md) blamed the simulator's operator, not packet loss, for such expired attempts.

The factor fell from 100 to 64, which still allows only three holds in the first minute. The longest wait is then 32 s, and a backup token's ten attempts take under five minutes.
