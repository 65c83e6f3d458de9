# Large arguments

## Problem and roofline

`hub` on three 2-core machines carried only 35 to 50 MB/s of large arguments. We suspected copies. A node makes about ten between
the socket and the method: TLS, HTTP/2, gRPC and Protobuf buffers, the fingerprint's encoding, the inbox's clone, the delivery's
encoding, guest memory, and two in the SDK. (They were counted by reading the code.) But `memmove` was 13% of a node's profile.

The limit is the network. Plain TCP to one of those machines carried 44 to 51 MB/s on one connection, 84 on two, and 71 and 80 on eight.
With eight connections, `hub` now carries 80, 101 and 118 MB/s with arguments of 16 KiB, 64 KiB and 1 MB (one run each, and not
necessarily to the same machine).

## What was wrong

A call that finishes in the batch that admits it never enters the log. Large calls often did not. These runs used three shared
cores of a loaded machine, so only bytes and CPU time are meaningful. A cell with one figure is one run.

| Change | Argument | Log bytes per call | CPU per call, ms |
|---|---|---|---|
| Large requests are admitted one at a time, so none is left over from a slice | 64 KiB | 1,282 → 224 | 0.31 → 0.30 |
| A slice has more fuel for a large input. Reading it had yielded, which ends the batch. | 200 KB | 594,000 → 300 | 5.2 → 0.68 |
| The same with 12 fuel a byte. With 8, a call still logged 2.3 MB. | 1 MB | 3,002,000 → 740 | 27 → 6.9; 7.3; 6.8 |
| The SDK's initial heap is 2.25 MiB, so the instance is reused | 1 MB | | 6.9; 7.3; 6.8 → 4.2; 4.4; 5.5 |

HTTP/2 frames of 256 KiB instead of 16 were not measured alone. The price of the fuel is that a 1 MB delivery can hold its thread for a few milliseconds.

## On the 2-core machines

Three alternating runs with two connections, whose rates cluster near 50 and 95 MB/s. The second build also has other changes.

| Calls/s (CPU per call, ms) | `9cbdc53` | `3d4026c` |
|---|---|---|
| 16 KiB | 5,650; 4,714; 3,197 (0.15 to 0.19) | 3,253; 2,621; 4,931 (0.15 to 0.22) |
| 64 KiB | 811; 1,540; 1,468 (0.49 to 0.66) | 672; 1,425; 1,406 (0.48 to 0.68) |
| 1 MB | 59; 42; 43 (27 to 31) | 45; 58; 99 (4.7 to 5.4) |

So nothing was gained up to 64 KiB. A large message between components, or a large result, is still replicated: `chain` with 64 KiB
logged 112 KB for each message.

## Details as of 0.4

For large writes, the pause begins at a measured amount between 64 KiB and 1 MiB: what delays a commit by 3 ms, or by half of its usual latency.
A delivery that exceeds it first stores its large messages, results and records at that pace, and then commits only their IDs. It is still atomic.
