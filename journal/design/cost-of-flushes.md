# The cost of flushes and reference trees at 80 shards

Flushes and reference trees replaced polls and barriers; idempotency keys moved, and kernels gained a lease. These runs compare
`fb9fecca`, which has all of that, with 0.3 (`d5710650`). They alternated on a quiet 32-core VM (AMD EPYC, ext4) after `make build`,
with seeds 7101 to 7103. CPU 31 took the disk's interrupts and was left out. A cell lists every run.

**The third run of `fb9fecca` was starved:** its CPUs waited 2,419 s in total for the VM's host. They waited 6 and 56 s in its
other runs, and 8, 3 and 5 s in those of 0.3. Only the first pair is therefore like for like.

## Settlement

```sh
ulimit -n 20000
taskset -c 0-30 vatwork bench settlement --json --data-dir data --seed 7101 --nodes 80 --shards 80 --scale 0.5
```

That is 12,500 messages/s and 100,000 waiters. The nodes used 18 to 20 cores, more than the intended half of the machine:
half the rate does not halve the CPU time. The example's contract and escrow also changed between the commits.

| Figure | `d5710650` | `fb9fecca` |
|---|---|---|
| Checker | Passed 3 times | Passed; passed; **no verdict** |
| Trades' median, ms | 52.9; 52.0; 52.9 | 55.6; 79.0 |
| Their worst 1 s p99 before the upgrade, ms | 77; 127; 87 | 116; 121 |
| The same in the upgrade | 369; 474; 337 | 294; 353 |
| Bystanders' worst 1 s p99 in the upgrade, ms | 131; 195; 135 | 93; 128 |
| CPU per message, µs | 1,586; 1,482; 1,505 | 1,610; 1,561 |
| Packets per message | 4.02; 3.92; 3.99 | 4.16; 3.73 |
| Log bytes per message | 2,504; 2,486; 2,476 | 2,667; 2,634 |
| Waiters resubscribed, s | 4.08; 3.69; 3.86 | 4.62; 5.12; 42 |
| Clean-up finished, s | 5.47; 5.16; 5.28 | 5.96; 6.73; 46 |

The starved run finished its upgrades. It had then waited 95 s for its last replies or its audit when a timeout of 200 s ended it.
That does not distinguish a backlog from a hang.

Resubscription is 13% slower in the first pair, and the log is 6% larger. Neither was profiled.

A later commit, `2d74c9ed`, passed the checker in one run of that command on another such VM (seed 7103, 62 s of waiting for the host).
Trades' median was 77.4 ms, and their worst p99 88 ms before the upgrade and 279 ms in it. A message took 1,602 µs, 3.86 packets and
2,741 log bytes. The waiters resubscribed in 5.34 s, and the clean-up took 7.03 s.

## Settlement under overload

To repeat the starvation, both commits ran that command at once on one VM, with 8 CPUs each (`taskset -c 0-7` and `16-23`), seed 7103
and a timeout of 150 s. There was one run each, and the host took no CPU time.

| Seconds | `d5710650` | `2d74c9ed` |
|---|---|---|
| Hub upgraded | 5.8 | 14.2 |
| Waiters resubscribed | 32 | 53 |
| Clean-up finished | 40 | 57 |
| The wave of upgrades | 23 | 14 |
| From the end of the load until the audit logs are read | 4.5 | **Over 37: ended by the timeout** |
| Checker | Passed | **No verdict** |

0.3 completed 11,275 messages/s, with a trades' median of 768 ms and a slowest call of 45.5 s.

Both overloaded runs of the new code stopped in the same phase. The cause was [in the load generator](../bugs/slow-drain-after-overload.md).

## Peaks on three nodes

```sh
taskset -c 0-30 vatwork bench call --json --data-dir data --seed 7101 --concurrency 3072 --duration 4   # likewise chain and hub
```

| Thousands of messages/s | `d5710650` | `fb9fecca` |
|---|---|---|
| `call` | 221; 213; 188 | 275; 248; 154 |
| `chain` | 77; 86; 94 | 100; 96; 82 |
| `hub` | 114; 118; 112 | 109; 107; 92 |

The checker passed in all 18 runs. `hub` is below the range of 0.3 in each run, by 4% and 9% in the first two pairs.

## Proofs and timers

One run each, with several of these clusters on the machine at once, as part of the third pair. The first two rows subtract
the idle packet rate from that at 30 operations/s among three shards. In the others, an empty shard loses two of its three voters.

| Figure | `d5710650` | `fb9fecca` |
|---|---|---|
| Packets per trade with its own contract, 3 and 80 shards | 39, 210 | 25, 36 |
| Packets per timer, 3 and 80 shards | 9, 171 | 18, 29 |
| Proofs that arrived in 15 s of the outage, and legs that finished | 0, 6,003 | 5,993, 5,992 |
| Least lateness of four timers in the outage, ms | 3,015 | 3 |
| Trades' median at 1,000 trades/s, before and after 90 s of the outage, ms | 5, 3,015 | 5, 5 |

A timer costs twice the packets on three shards, and a sixth on 80.
