# The audit's HTTP client reported its own lag as a hang of the cluster

Found by CI at 38ce36ff, at a load average of 200. The defect was in the audit, and the product is unchanged.

**Symptom.** `combined` and `large-commits` (seed 1) reported requests without a response for 120 s, from a healthy cluster. The requests were keyed HTTP calls.
The first suspects were that day's changes to stored results on former hosts, record queries and credits. None was involved.

**Evidence.** The nodes' stores were deleted, but the continuous backup remained. In its last cut no component had a backlog, and the recount was clean.
The three listed calls had each run once, about 60 s after their start, in the same second and in three shards. In `large-commits`, no keyed call completed in the
last 460 s, while gRPC sessions progressed, and some unkeyed calls, with a timeout of 3 s, did too. That pointed to the client, but did not exclude the gateway.

So `combined` ran on 43ed1bef with only the harness's process limited to 15% of the time, by SIGSTOP and SIGCONT. Every 10 s, `curl` repeated the oldest unanswered
key from another process. All 25 repeats got status 200 in 9 to 28 ms, while the harness waited for that key for 288 s.

| One run each | Before, at load 130 to 180 | After, at load 255 to 340 |
|---|---|---|
| Connections completed of those started, in one sample of 10 s | 9 of 383 | 24 of 25 |
| Oldest unanswered keyed call | 288 s | 5 s |
| Result | The two violations of CI | No violation |

**Cause.** `send_until_answered` gave each attempt 1 s of wall time. A request on a new TLS connection needs about ten iterations of the event loop, so
with slow iterations it was cancelled before it was sent. A cancelled attempt closes its connection, so each repeat began another handshake. About 200 waiting
requests kept the loop slow after the last fault.

**Fix.** The timeout of an attempt is 20 consecutive waits of a twentieth each, so only the loop's own lag extends it. The limit of 120 s, the workloads and the seeds are unchanged.
A longer or growing timeout was rejected without a trial: it would repeat fewer keys in flight, and lengthen the measured stalls after a paused node.

**Test.** `planted-lag` blocks each iteration for 0.4 s. Without the fix it gets no response in 120 s.
