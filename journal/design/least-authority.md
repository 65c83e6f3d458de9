# Release tokens, expiry, and the audit of operators' calls

## Problem

A release pipeline needed an operator token. In a trial, that token credited 5,000,000 to an account, and the audit log had no record of it. No token expired.
Unless a number or a test is given, an option below was only reasoned about.

## Where a release token is checked

| Option | Verdict |
|---|---|
| Let it import the `Admin` of matching components, and restrict its methods | Every shard would check labels, methods and slots. It could also upgrade past the canaries. |
| **It has no session. The control group checks a rollout's plan once, and the cluster performs it** | Chosen. It is one function, `ReleaseScope::check_rollout`, and the token's expiry cannot stop a rollout halfway. |

The plan must select all of the token's labels, and labels never change. A reference among the arguments is refused, because the driver would resolve it with an operator's authority.
The token can still read every rollout, and the code that it releases can do whatever its component can.

## Expiry

The time is an element of the cluster map beside the token's record, so stored tokens need no conversion. The request has a lifetime, and the control leader computes the time, so
a client's clock does not matter. The leader revokes the token, which reuses the end of its sessions. Nodes also refuse it by their own clocks, since the control group may be down.

A wrong guess: the first version checked the expiry where it looks a token up. A node that is cut off turns every failure of that lookup into `unavailable`, because its map may lack a
new token. The client therefore retried for ever, as `waiting_call_ends_at_the_expiry_without_the_control_group` showed. An expiry is definite, so it is now checked afterwards.

An expiring operator token could have created a permanent one. Shortening the new token silently would stop some application hours later, so the request is refused.

## Auditing calls

The session's shard queues the record in the commit that admits the call, as it did for `Admin` requests. A resend is not admitted again, so it has no record. Other tokens' calls test one flag.

| Option for the volume | Verdict |
|---|---|
| The gateway records before it forwards | Each call would wait for the control group, and stop with it. |
| Record up to a rate, and count the rest | A flood of small credits would hide the large one. |
| Pace operators' calls | A further flow-control mechanism, which would also throttle programs of 0.3. |
| **Record all, and offer a grant without call records** | Chosen. Creating such a token is recorded, and an operator could create a client token for the same purpose anyway. `vatwork bench` uses one. |

A batch of records had one token, so two operators who alternated would have copied one record per round trip. Each record now names its own.
Cutting the arguments' text at 1 KiB would let a long memo hide the amount after it, so each parameter is cut alike. A plain viewer does not get them.

Three nodes with 80 shards, on one machine with a load average above 200, alternating. One benchmark offered 10,000 calls/s and a second one 500, for 8 s each:

| The first one's calls | The nodes' CPU time, with setup | The second one's median | Its p99 |
|---|---|---|---|
| Not audited | 22.9; 21.9; 23.4 s | 9.0; 8.2; 14.7 ms | 76; 41; 120 ms |
| Audited | 28.0; 28.6; 30.4 s | 8.2; 13.9; 10.6 ms | 60; 158; 66 ms |

The three audited runs added about 370,000 records, so one costs about 50 µs on all replicas together. It prints as 285 bytes. The machine was saturated, and the first benchmark
missed its rate in most runs, so the latencies show only that any effect on the second one is within that noise.
