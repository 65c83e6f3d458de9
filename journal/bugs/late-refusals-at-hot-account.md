# Refusals for a hot account started late

**[Fixed](#fix). Found by** a model that examined a failing run. `admitted_trades_meet_their_deadline_at_a_hot_account` failed in 2 of 6 runs of `43ed1bef`. Once it was deterministic, it failed with 13 of 24 seeds.
Release 0.4 kept seed 0, which passed, and had seed 2 as an expected failure. No seed matched [the recorded onset latency of 954 ms](../design/entry-points.md#in-simulation).

## The nondeterminism

The client's driver has a `tokio::select!`, which chooses among ready branches at random. Only `tokio_unstable` can seed that choice. The test woke in the same millisecond as the driver's timer
and submitted calls first, so the timer and the submissions were both ready. All tests in `admission/` share that loop.

We first suspected the random traces and session keys. With `getrandom` replaced, their seed changed nothing, while the seed of `RandomState`, from which tokio derives its own, changed every run.

The simulation now yields after each sleep, and before it delivers responses. Each of the 24 seeds gave the same figures twice, and the 40 admission tests printed the same output in three runs.
This removes the observed ties, and does not seed tokio: a session's cleanup timer could still coincide with the driver's. `biased` would exclude that, but would change the client's fairness.

## Every seed

Rates are in trades/s, and latencies are maxima in ms. Bold values fail. The first `DownstreamQueue` refusal is given by the start of its 200 ms interval, in ms after the onset.

| Seed | Peak | Onset | Steady | % of peak | Onset latency | Steady latency | Recovered latency | Refused bystanders | First downstream refusal | Admitted in 1.4 s |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 992 | 991 | 974 | 98.3 | 1,152 | 133 | 10 | 0 | 400 | 2,100 |
| 1 | 925 | 994 | 1,048 | 113.3 | 1,271 | 133 | 11 | 0 | 600 | 2,234 |
| 2 | 996 | 1,092 | 763 | **76.6** | 1,834 | 526 | 11 | **11** | 1,000 | 3,269 |
| 3 | 1,008 | 1,026 | 882 | **87.5** | 1,783 | 255 | 11 | **8** | 1,000 | 3,067 |
| 4 | 978 | 970 | 1,037 | 105.9 | 1,651 | 140 | 10 | 0 | 600 | 2,585 |
| 5 | 1,010 | 969 | 1,023 | 101.2 | 1,542 | 137 | 11 | **1** | 800 | 2,635 |
| 6 | 979 | 1,053 | 828 | **84.6** | 1,879 | 376 | 11 | **1** | 1,000 | 3,154 |
| 7 | 950 | 980 | 964 | 101.5 | 1,704 | 143 | 10 | 0 | 800 | 2,917 |
| 8 | 1,046 | 1,050 | 843 | **80.6** | 1,993 | 358 | 11 | **6** | 1,000 | 3,135 |
| 9 | 1,010 | 1,036 | 873 | **86.4** | 1,780 | 269 | 12 | **4** | 1,000 | 3,087 |
| 10 | 936 | 958 | 971 | 103.8 | 1,487 | 132 | 11 | 0 | 800 | 2,664 |
| 11 | 964 | 960 | 997 | 103.5 | 1,664 | 142 | 9 | 0 | 600 | 2,661 |
| 12 | 1,021 | 1,036 | 919 | 90.0 | 1,835 | 194 | 11 | **12** | 1,000 | 3,086 |
| 13 | 988 | 1,119 | 850 | **86.0** | 1,992 | 357 | 10 | **5** | 1,000 | 3,350 |
| 14 | 990 | 1,036 | 942 | 95.1 | 1,722 | 232 | 12 | **2** | 1,000 | 3,084 |
| 15 | 918 | 1,059 | 830 | 90.5 | 1,968 | 378 | 10 | **2** | 1,000 | 3,167 |
| 16 | 998 | 993 | 991 | 99.2 | 1,691 | 156 | 9 | 0 | 800 | 2,925 |
| 17 | 974 | 1,046 | 888 | 91.2 | 1,796 | 192 | 12 | **2** | 1,000 | 3,118 |
| 18 | 998 | 933 | 1,010 | 101.2 | 1,719 | 131 | 16 | 0 | 400 | 2,518 |
| 19 | 964 | 1,033 | 874 | 90.6 | 1,695 | 186 | 14 | 0 | 1,000 | 3,085 |
| 20 | 992 | 1,047 | 851 | **85.8** | 1,761 | 250 | 10 | **5** | 1,000 | 3,136 |
| 21 | 1,005 | 968 | 1,032 | 102.7 | 1,589 | 141 | 10 | 0 | 600 | 2,579 |
| 22 | 1,048 | 1,009 | 908 | **86.6** | 1,812 | 130 | 15 | **14** | 800 | 3,001 |
| 23 | 941 | 947 | 1,019 | 108.3 | 1,133 | 138 | 11 | 0 | 600 | 2,131 |

No admitted trade missed its deadline of 2,000 ms, but the slowest took 1,993. The three other bottlenecks passed with seeds 0 to 8.

## Cause

The steps come from counts of calls in intervals of 200 ms. The queues themselves were not instrumented.

1. With seed 0, downstream refusals start just before 0.6 s. With seed 2 they start after 1.0 s, and over 3,200 trades are admitted instead of 2,100. Of the 13 seeds that admit over 3,000, 12 fail.
2. The backlog reaches the hubs, whose inboxes become overloaded. They refuse every method with `TargetQueue`, including the bystanders' calls.
3. Almost no trade is admitted from 1.4 to 3.4 s, by which time the backlog is gone. Admitted trades then take 45 ms, and their rate needs another second to reach the capacity.
   That interval falls in the test's steady phase, whose goodput is 77%. Seed 0 has the same dip, but inside the onset phase. Both are at the capacity after 4.4 s.

We suspect two mechanisms:

- Pending spawns yield the thread, so the backlog is divided among the account, the spawn queues and the hubs. Each has its own `OverloadDetector`, which shortens its periods only above 750 ms of its own backlog.
- A client's window is cut in proportion to the latency, and grows by `2^(t^2)` only from the last refusal. A larger backlog means a smaller limit and a later start.

## It is not a regression

`a14fe58f`, with the same change to the simulation, gives identical figures for all 24 seeds.

## Fix

A trace of the queues confirmed the first suspicion. With seed 2, two shards' pending spawns reached 855 and 996 ms after 0.3 s and then shrank, because the backlog moved to the hubs and to a third shard.
No queue was overloaded before 1.2 s. The second suspicion was too weak: the window's recovery, without earlier refusals, only raised the steady goodput from 763 to 799 trades/s.
An admitted trade leaves the account two more deliveries, so the excess of the onset is paid for seconds later. A sum of the delays along the trace would have stayed nearly flat.

The entry's shard now [watches the number of its target's unanswered calls](../design/stalls-and-overloads.md). All 24 seeds passed with the test's limits unchanged, and the slowest trade took 1,046 ms.
After a later correction only the six seeds that the test now runs were repeated. Five of them are in bold above.
