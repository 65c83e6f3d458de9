# What each interface costs

## Measurements

`echo_value` on three 2-core machines, from an 8-core one, at commit `3d4026c`. Each figure is the median of 9 calls, or of 200
small ones through HTTP and Python, in ms. One TCP connection carries about 50 MB/s there, so a 1 MB echo cannot take less than 40 ms.

| Argument | Command line | HTTP | Python |
|---|---|---|---|
| 176 bytes of text | 80 | 9.0 | 10.6 |
| 1 MB of text | 185 | 79 | 98 |
| 150,000 integers | 226 | 126 | 142 |
| 20,000 objects | 254 | 177 | 202 |

The command line connects, resolves the name, and opens and closes a session for each call. The Rust client was timed only through
the load generator: 7 to 11 µs of CPU for a small call, and 2.3 to 3.2 ms for 1 MB, including the generator's own work.

## The largest gap: pipelined calls from Python

They cost 20 times the CPU of the Rust client. Half of it was in the calling thread. Three alternating runs, 200 calls at a time:

| | CPU per call, µs | Calls/s |
|---|---|---|
| Before | 146; 183; 136 | 5,574; 4,896; 5,835 |
| A future only while somebody waits, instead of two for each call | 133; 126; 126 | 6,192; 6,590; 6,664 |
| Also: the request is filled in instead of copied four times, and a trace ID costs no system call | 62; 58; 58 | 7,962; 9,446; 9,547 |

## Not changed

- A single Python call costs about 2 ms of CPU on those machines, spread over gRPC's threads and ours.
- Custom encoders make `cbor2` 8 times slower: 33 ms instead of 4 for 150,000 integers. They are needed for sets and non-finite floats.
