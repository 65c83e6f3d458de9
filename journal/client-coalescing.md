# Coalescing a client's frames

## Problem

An open-loop client sent each call as soon as it was made, so 25,000 calls/s to one component were nearly as many packets. On
our VMs a packet costs a node about 35 µs of CPU, and the call in it about 12.

## Design

A connection is busy while its requests are less than 1 ms apart on average. A busy connection that has sent a frame holds
the next one until the node sends a frame, it has 32 requests, or 4 ms have passed. So a caller that waits for each reply is never delayed.

## Measurements

`settlement` on 80 two-core VMs with twelve generator threads, one run each, as described in [Ten times the state and the load](headroom.md).
The hub gets a tenth of the messages. It was on a different VM in each run, which could explain a difference of this size.

| Hub callers' p50 / p99, ms | 100,000 messages/s | 150,000 | 200,000 | 250,000 |
|---|---|---|---|---|
| Each frame at once | 23 / 92 | 29 / 72 | 32 / 89 | 38 / 101 |
| Coalesced | 16 / 79 | 15 / 40 | 22 / 120 | 28 / 142 |

Offered 25,000 calls/s, the hub completed 18,400 without coalescing and 24,900 with it. Bystanders did not gain: most of
their connections carry about 100 calls/s, which no short delay can merge.
