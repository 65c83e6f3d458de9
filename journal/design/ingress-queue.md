# Admitting requests as fast as they are delivered

## Problem

On three 2-core machines `hub` reached 20,600 calls/s, and an offered 50,000 gave 18,000. The log showed why: 1,150 bytes
per call over three replicas, where the kernel's own benchmark predicts 132. The kernel admitted each request on arrival,
but a slice delivers only about a hundred. All others were committed as an inbox row, a promise and a pending result, and
deleted again a few batches later. A shard that had fallen behind paid that on every call, and so stayed behind.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| Hold the batch until the inboxes are empty | One slow component delays every result of its shard. |
| One FIFO queue, admitted when nothing is runnable | A flood, or a component that is always busy, starves other callers and the operator's upgrade. |
| Admit whatever has waited too long | Under sustained overload everything has, so the collapse returns. |
| A queue per session, served in turn | Admission continues while it finds idle components, and pauses when a request joins a non-empty inbox. Eight requests per slice are admitted regardless, so a slow component's calls still spill to disk, which is cheap beside its deliveries. |

A waiting request is unacknowledged, so a crash needs no handling. The queues hold 8 MiB, and then refuse the sessions with
long queues first.

## Measurements

Three 2-core machines, one 6 s run each, no link-time optimization. The second build also has the
[write buffer](state-write-buffer.md), so only the log bytes are this change's alone.

| `--concurrency 3072` | Log bytes per message | Calls/s | CPU per message, µs |
|---|---|---|---|
| `hub` | 1,147 → 160 | 17,600 → 46,900 | 99 → 32 |
| `call` | 482 → 255 | 42,700 → 59,400 | 67 → 45 |
| `chain` | 1,374 → 1,312 | 5,500 → 9,700 | 169 → 107 |

With 16 KiB arguments a slice delivered fewer than the eight guaranteed requests, and every call spilled again (50 KB of
log each). A request now uses one more of the eight for each 2 KiB, which brought that to 1.7 KB.

## Left open

Messages from other shards still enter the inbox on arrival, so a saturated `chain` spills at its slowest shard. Holding
them in the channel would let one busy component block the channel's other receivers.
