# A stall of 775 s in `large-commits` was the audit's own client

**Symptom.** At 38ce36ff, with a load average of 200, seed 1 took 825 s and reported requests unanswered for 120 s. It had passed at a14fe58f.
The first suspects were the changes to flow credits and body chunks (8cb59df1, c1b46439), and sync pacing on a slow disk. Both guesses were wrong.

**The record.**

- The six keyed HTTP clients each had one unanswered request. Four of these had committed. The other two trap on purpose, which leaves no log entry.
- 403 of 642 `hold_reference` tasks, which also use HTTP, had not finished.
- All 6,888 calls of the Python client's sessions, which have no timeout per attempt, were answered, with a median of 0.4 s and a maximum of 19 s. Upgrades kept committing.
- After 100 s, the audit's own `asyncio.sleep(0.1)` returned 1.06 s late in the median.
- Once those tasks were cancelled, the same HTTP client read all final logs in 0.5 s, apart from its fixed sleep of 4 s.

**Cause.** Congestion collapse in the audit's process. `send_until_answered` gave each attempt 1 s of wall time, including the lag of the event loop.
A timeout closes the connection, so each retry costs a TLS handshake, which adds to the lag. During an outage `hold_reference` tasks accumulate at up to ten per second.
With too little CPU the loop does not recover when the cluster does.

**Experiments.** One run each, with seed 1, on a shared machine with a load average above 100. A CPU limit is a cycle of SIGSTOP and SIGCONT
on the audit's process alone. Those runs kept the nodes' data on tmpfs, so no slow disk took part.

| HTTP client | CPU limit, of one core | a14fe58f | 43ed1bef |
|---|---|---|---|
| Original | None | Passes in 75 s | Passes in 66 s |
| Original | 15% | Stalls for 478 s. Recovers about 30 s after the limit is removed, and passes | Passes in 88 s |
| Original | 10% | Not run | Stalls for over 400 s, until the run was ended |
| Adds ten times the measured lag to the timeout (not kept) | 10% | Passes in 122 s | Passes in 120 s |
| Counts the timeout in 20 steps of the event loop | 10% | Passes in 103 s | Passes in 97 s |

During both stalls a separate process repeated the unanswered keys every 10 s, with the same timeout of 1 s. All 441 repeats got a final response,
in 12 ms in the median and 388 ms at most.

**Not shown.** The failed run's stores were deleted, so its keys could not be repeated. Neither reproduction ran to the 120 s verdict, and none had slow log syncs.

**Fix.** None in the product. The last row is the correction for `audit/audit/http_client.py`. The scenario's limits, workload and seed are unchanged.
