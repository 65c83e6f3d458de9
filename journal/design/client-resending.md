# How the client resends and cleans up

## Problem

Nodes keep no state per request, so exactly-once delivery in order depends on the client resending correctly. It must
also cost little: one component is meant to take 50,000 calls/s, and a load generator drives several times that.

## Design

The resend logic is a sans-IO dispatcher, and a seeded simulation runs it against a model of a session under loss,
delay, overload, silent nodes and broken connections (100 seeds in the tests).

- **Resend from the oldest unacknowledged command.** The kernel admits only the next sequence number, so no other
  ordering mechanism is needed. The request ID carries the attempt number, because one `Overloaded` is followed by an
  `OutOfSequence` for every later command, and each would otherwise start another resend.
- **An acknowledged command is fetched, not resent.** Fetches alternate with new commands, so a session with many pending
  promises keeps serving after a failover. A test with 20,000 pending calls checks that a new call is acknowledged in the
  first round trip.
- **A command sent twice is fetched again later.** A delayed first attempt can arrive second and redirect the outcome
  to a dead connection, and no node notices that.
- **Pings are frames, sent only while requests are unanswered.** HTTP/2 keep-alive was only reasoned about: the stream
  is always open, so it would ping each idle connection several times a second.

## What failed

Each route reset restarted the back-off timer. With a reset every millisecond, the simulated client sent 0 frames in a
second, where 5 to 19 were expected. Now a reset does not extend a running delay.

## Cost per call

`cargo run --release -p vatwork-gateway --example echo_throughput -- SESSION_COUNT`: 200-byte arguments and results,
TLS on loopback, one thread on each side, and a backend that answers at once. The 32-core machine was shared, with a
load average of 30 to 50, so CPU times are more reliable than rates.

With a round of cleanup every 50 ms per session (the first version):

| Sessions | Calls in flight | Runs | Calls/s | Client CPU, µs | Gateway CPU, µs |
|---|---|---|---|---|---|
| 1 | 1 | 3 | 7,800-23,100 | 22-57 | 20-52 |
| 1 | 32 | 3 | 174,000-209,000 | 2.6-3.0 | 2.0-2.3 |
| 1 | 1,024 | 3 | 296,000-470,000 | 1.7-2.4 | 1.0-1.3 |
| 240 | 1,024 | 1 | 240,000 | 3.6 | 1.6 |
| 6,000 | 1,024 | 1 | 93,000 | 9.6 | 1.8 |

A frame costs 20 µs or more and a call in it about 2 µs, so batching is nearly all of the gain. With 6,000 sessions
each saw about one call per 50 ms, so almost every call had its own discard request and timer. Discarding after 256
results or 2 s changed that (6,000 sessions; three pairs, each run at the same time; 2 s runs before, 5 s after):

| Cleanup | Client CPU, µs | Gateway CPU, µs |
|---|---|---|
| Every 50 ms | 8.4, 6.8, 10.9 | 1.9, 1.7, 2.1 |
| 256 results or 2 s | 4.9, 4.9, 5.0 | 1.5, 1.4, 1.4 |

The price is that a dropped reference is released up to 3 s later. A discard also waits up to 1 s to share a frame, and
so a commit, with the session's next command; that gain was not measured.

## Releasing references on drop

Explicit release alone would leak by default. Release on drop races with the same name arriving in another result.
Counting receipts per name in the protocol would solve that, but adds state to the kernel; it was only reasoned about.
Instead the kernel ignores a release while a stored result mentions the name, and the client never lets a discard or an
import overlap a release.

## Details as of 0.4

| Event | Reaction |
|---|---|
| Route reset, or a closed connection | Resends at once, then with back-off up to 100 ms. |
| A connection is silent for 200 ms with requests unanswered | Pings, and uses another node after 400 ms more. |
| That node then accepts a new connection within 1.5 s, as on a slow link | Waits 0.5 s longer, doubling each time up to 64 s, until no transfer has needed that for a while. |
| A node answers pings but acknowledges nothing for 1 s | Resends through another replica. |
| `overloaded_retry_after_ms` | Pauses the calls to that target as told, and cuts their window. In a session that sheds load, the first attempt of a keyed message fails instead. |
