# Each message names its payer

**Problem.** Costs went to a message's last sender, and senders are free to create. Models acting as testers found three consequences:

| Trigger | Effect |
|---|---|
| A client opens 16 sessions, or a component spawns children | It gets that many shares of a component's turns. |
| A client sends one-way to a router whose tail calls fail | [The router's quota fills](../bugs/router-dead-letter-quota.md), and it traps for everyone. |
| One client's HTTP sends wait for credit | [Every HTTP caller waits](../bugs/shared-lane-credit.md), because all shared one lane. |

**Decision.** A message has a `Payer`: its session's client, its sender's root, or the origin of the one-way message that it continues.

- An inbox keeps one lane for each sender, and the scheduler's `FairTree` groups them by payer. The ingress queue gives turns to clients, and then to their sessions.
- A dead letter behind a router is charged to the origin. For a client that is a closed pseudo-session in the sending shard, so it outlasts the real one, and the existing reports, audit and replacement handle it unchanged.
- Sequential messages share a lane for each client. The common lane's overdraft, its marked methods, their probes and a downstream level are deleted.

## What changed from the first plan

| Plan | Counterexample | Built |
|---|---|---|
| One payer for turns and dead letters: a client or a spawn tree | An exchange is one tree, so a contract's failed tail calls would fill the hub's quota. | Turns go to the root, and letters to the sending component. |
| A tail call inherits its payer | An untrusted payee could answer each small `credit` with a failing tail call of 1 MiB, and fill the escrow's quota. | Only up to twice the first message, plus 4 KiB. The bound travels with the origin, so a chain cannot compound it. |
| The origin pays for queued tail calls too | Credit is derived from the sender's charge. | The router pays while they are queued, which credit bounds. |

| Option not built | Why not |
|---|---|
| One lane for each client | No grouping would be needed, but a session without credit would hold all of its client's others. |
| A new field in the stored message | Five tables and the channels' segments would need a conversion. The `Option` of the reply became an enum with two more variants instead, which reads the old bytes. |
| The payer in the lane's row | A write for each batch, and a conversion. A new leader instead groups a lane at its first push or pop, so each gets one turn of its own. |
| Group by all four owners, as the thread does | Up to four IDs in each message. So within one tree, senders still get equal turns. |

Retries are not grouped, so an upgrade's storm pays nothing for it in the scheduler.

**Cost.** Two clients' HTTP requests lose their mutual order. A client whose sends wait for credit now waits with them, as a gRPC session does, instead of getting 429.
A message of a root component has the same bytes as before. By its encoding, a client's has 2 more, and a descendant's 4 or 5.

`vatwork-shard-bench WORKLOAD --scale 0.3`, six runs of the commits before and after, side by side on a loaded machine:

| Workload | Leader's µs before | After | Log bytes before and after |
|---|---|---|---|
| `chain`, per message | 40.6 (36.7 to 46.5) | 40.7 (37.7 to 43.8) | 553 |
| `hub`, per message | 10.1 (9.0 to 10.9) | 10.4 (9.3 to 11.5) | 58 |
| `storm`, per waiter | 13.0 (11.6 to 13.7) | 13.7 (12.3 to 14.8) | 108 |

So it may cost up to 5%, which these runs cannot tell from noise. Two earlier pairs at full scale, run in turn, were worse: 11 and 13% for `chain`, and 1 and 10% for `hub`.

**Tests.** `crates/kernel/tests/kernel/clients/payers.rs`, `descendants_in_every_shard_share_the_turns_of_one_sender_in_an_inbox`, `client_gains_no_turns_by_opening_sessions`, and the reproductions
`known/sessions_multiply_share`, `known/refused_tail_calls_fill_router_quota` and `stress/saved_sends_hold_http_lane`.
