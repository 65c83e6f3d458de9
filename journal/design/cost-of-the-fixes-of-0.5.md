# Cost of the fixes of 0.5

Four workloads ran on `87fd42b2` (the start) and on `91c86b0a` (the candidate, 77 commits later).
No median of the candidate's throughput, latency or CPU time per message is worse than the start's range.
The peaks of `chain` and of keyed HTTP calls are 8% and 5% lower, inside that range. The ranges span 9 to 20% of a peak, so three short runs cannot exclude a cost of about 10%.

## Method

The machine was an otherwise idle VM on a shared host: 32 AMD EPYC cores, 128 GiB, ext4, Linux 6.18 and Rust 1.95.0.
Each commit was built with `make build`. The commits alternated three times, the start first, and no run was discarded.
Each command starts three nodes with default settings, and warms up for 2 s. The generator is that commit's own, on the same machine.

```sh
ulimit -n "$(ulimit -Hn)"
run_workload() { target/release/vatwork bench "$@" --seed 1 --data-dir "$(mktemp -d)" --json; }
run_workload call --concurrency 3072 --duration 4
run_workload chain --concurrency 3072 --duration 4
run_workload call --interface http-keyed --concurrency 1024 --duration 4
run_workload lifecycle --rate 1000 --duration 8 --allow-missed-deadlines
```

The first three are closed-loop, so their latencies are those of a saturated cluster. `lifecycle` is open-loop, with upgrades: its throughput is the offered rate, and not a peak.
A `chain` call is three messages.

## Results

Each cell lists the runs in order. The ratio is the candidate's median over the start's. The last column compares the candidate's median with the start's range.

| Workload | Figure | Start | Range | Candidate | Range | Ratio | Position |
|---|---|---|---|---|---|---|---|
| `call` | Thousand messages/s | 218.9; 211.6; 237.4 | 211.6–237.4 | 243.2; 257.1; 213.5 | 213.5–257.1 | 1.11 | **above** |
| | Median, ms | 7.54; 7.21; 8.40 | 7.21–8.40 | 8.33; 8.26; 7.45 | 7.45–8.33 | 1.10 | inside |
| | p99, ms | 101; 146; 96 | 96–146 | 103; 95; 128 | 95–128 | 1.03 | inside |
| | CPU per message, µs | 35.9; 37.1; 33.0 | 33.0–37.1 | 32.8; 30.8; 37.1 | 30.8–37.1 | 0.91 | **below** |
| | Fsyncs per 1,000 messages | 12.7; 16.0; 9.8 | 9.8–16.0 | 9.4; 8.0; 13.4 | 8.0–13.4 | 0.74 | **below** |
| `chain` | Thousand messages/s | 88.9; 97.4; 97.4 | 88.9–97.4 | 89.9; 99.0; 84.0 | 84.0–99.0 | 0.92 | inside |
| | Median, ms | 33.8; 32.2; 30.4 | 30.4–33.8 | 33.2; 36.0; 32.0 | 32.0–36.0 | 1.03 | inside |
| | p99, ms | 1,142; 636; 755 | 636–1,142 | 686; 603; 747 | 603–747 | 0.91 | inside |
| | CPU per message, µs | 95.8; 88.3; 86.4 | 86.4–95.8 | 93.3; 88.9; 101.0 | 88.9–101.0 | 1.06 | inside |
| | Fsyncs per 1,000 messages | 18.1; 18.1; 18.6 | 18.1–18.6 | 17.7; 17.2; 21.2 | 17.2–21.2 | 0.98 | **below** |
| | Refusals for overload | 63; 91; 71 | 63–91 | 18; 44; 12 | 12–44 | 0.25 | **below** |
| Keyed HTTP | Thousand messages/s | 31.7; 36.1; 36.1 | 31.7–36.1 | 34.3; 36.2; 32.8 | 32.8–36.2 | 0.95 | inside |
| | Median, ms | 22.7; 19.0; 18.5 | 18.5–22.7 | 20.3; 18.6; 22.1 | 18.6–22.1 | 1.07 | inside |
| | p99, ms | 58.0; 49.6; 50.0 | 49.6–58.0 | 50.8; 50.6; 56.1 | 50.6–56.1 | 1.02 | inside |
| | CPU per message, µs | 350; 319; 309 | 309–350 | 330; 320; 347 | 320–347 | 1.04 | inside |
| | Fsyncs per 1,000 messages | 47.9; 42.3; 43.4 | 42.3–47.9 | 44.9; 41.1; 43.7 | 41.1–44.9 | 1.01 | inside |
| `lifecycle` | Trades/s | 982; 982; 982 | 982 | 982; 982; 982 | 982 | 1.00 | inside |
| | Median, ms | 6.33; 5.77; 5.94 | 5.77–6.33 | 5.78; 5.89; 6.43 | 5.78–6.43 | 0.99 | inside |
| | p99, ms | 15.9; 12.4; 14.9 | 12.4–15.9 | 11.7; 13.8; 15.2 | 11.7–15.2 | 0.93 | inside |
| | Worst p99 of a second, ms | 42.0; 16.9; 38.0 | 16.9–42.0 | 14.4; 25.8; 23.9 | 14.4–25.8 | 0.63 | inside |
| | CPU per trade, ms | 4.91; 4.66; 4.70 | 4.66–4.91 | 4.60; 4.57; 4.94 | 4.57–4.94 | 0.98 | **below** |
| | Fsyncs per trade | 6.24; 6.86; 6.50 | 6.24–6.86 | 6.76; 6.66; 6.25 | 6.25–6.76 | 1.02 | inside |
| All four | Wall time, s | 42.5; 41.9; 41.8 | 41.8–42.5 | 42.1; 42.6; 43.3 | 42.1–43.3 | 1.02 | **above** |
| | CPU time of the VM, s | 322.0; 321.8; 315.8 | 315.8–322.0 | 320.2; 322.2; 329.5 | 320.2–329.5 | 1.00 | **above** |

The checker found no violation in any of the 24 runs, no confirmed trade missed its deadline, and only `chain` had refusals.

## Interpretation

- The peak of `call` exceeds the start's range, but the two ranges overlap, so it is not claimed as a gain. Only the refusals in `chain` have disjoint ranges.
- The medians of the two totals exceed the start's range by about 0.1% or less. They include the set-up and the checker, whose work grows with the throughput.
- The VM's CPUs waited for the host for 3.9 s in the start's first round and 2.9 s in the candidate's third, and for at most 0.4 s in the others. Those two rounds have each commit's lowest peaks of `chain` and keyed HTTP.
- Not measured: `settlement`, faults and recovery times, backups, change feeds, and clusters of more than three nodes.
