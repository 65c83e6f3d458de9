# Review of the code's structure

At b2651d2, 26 crates had been written quickly and in parallel. We expected much repeated logic, dead code and wrong-way
dependencies. Scripts searched every Rust file for repeated token sequences, unreferenced public items, unused dependencies and
long functions. About half of the code was then read: most of the kernel, `types`, `api`, `node`, `host`, `control`, `cli` and
`backup`, and parts of `bench`, `client` and `gateway`. Of `replication`, `sim` and `checker`, only the comments were read.

## What the searches found

The expectation was wrong. No dependency was unused, three public methods of the client and the testkit had no caller in the
repository, and three functions exceeded 60 lines. Nearly all repeated runs of six lines were field lists or test set-up.

The harmful repetitions were too short or too different for a search, and only reading found them:

| Written more than once | Consequence | Change |
|---|---|---|
| The TLS configuration of a client, twice | The load generator's copy trusted only the first authority, so HTTP runs failed with `BadSignature` during a rotation. | One function, and a step in the rotation test. |
| A node's status, as three structs joined by untyped JSON | A renamed counter would have broken the dashboard and the generator at run time. | One `NodeStatus` from the node to its readers. |
| `--json` output, in three cluster commands | They bypassed the escaping of control characters. | The common output code. |
| The size of a value, four times, and of a request, twice | Queue bounds could diverge. | One method each. |
| Running `vatwork` in tests, three times | Each copy was also a separate test binary to link. | One binary and one set of functions. |

`control` depended on `kernel` for one type, the write overlay, which moved to `types`. The kernel's 31 loose files, and those of
`node`, `engine` and `bench`, are now grouped by subject.

The rotation test then failed once for another reason: `cluster status` reported a routine leadership handover as an outage.
It now polls for up to 2 s. Over six node restarts, 19 of 619 calls had failed, and 0 of 670 failed afterwards (one run each).

## What was left, and why

These were reasoned about, not built.

| Candidate | Reason |
|---|---|
| One driver for the kernel's tests, the testkit, the fuzzer and `shard-bench` | They share about 15 lines. Their schedules are their purpose: explicit commits, one delivery a step, forged frames and real threads. |
| Separate state for each part of the kernel, instead of `impl Kernel` in most modules | One settlement changes promises, counts, channels and quotas together, so each part would take the others as parameters. The cost remains: any module can reach any field. |
| One struct for `ReplicaStatus` and `ReplicaSummary` | The second is published, and should not change with replication's internal state. |
