# Coalescing a client's frames

## Problem

An open-loop client sent each call as soon as it was made, so 25,000 calls/s to one component were nearly as many packets. On
our VMs a packet costs a node about 35 µs of CPU, and the call in it about 12.

## First design: a fixed threshold

A connection is busy while its requests are less than 1 ms apart on average. A busy connection that has sent a frame holds
the next one until the node sends a frame, it has 32 requests, or 4 ms have passed. So a caller that waits for each reply is never delayed.

`settlement` on 80 two-core VMs with twelve generator threads, one run each, as described in [Ten times the state and the load](headroom.md).
The hub gets a tenth of the messages. It was on a different VM in each run, which could explain a difference of this size.

| Hub callers' p50 / p99, ms | 100,000 messages/s | 150,000 | 200,000 | 250,000 |
|---|---|---|---|---|
| Each frame at once | 23 / 92 | 29 / 72 | 32 / 89 | 38 / 101 |
| Coalesced | 16 / 79 | 15 / 40 | 22 / 120 | 28 / 142 |

Offered 25,000 calls/s, the hub completed 18,400 without coalescing and 24,900 with it. Bystanders did not gain: most of
their connections carry about 100 calls/s, which no short delay can merge.

## Second design: half a round trip

The threshold looked at the sender, but the cost is the receiver's. Twelve connections of 500 to 900 calls/s saturated the busiest account's node, and each
was below it. Any reply also released the next frame, so the hub still got one from each client for each commit.

A field in the node's frames could ask for an interval. That was only reasoned about: it needs a packet budget, which differs a hundredfold between machines.
The round trip already reports the node's load. So a connection is now busy with more than four requests in one, and its frames are then half of one
apart, 10 ms at most. A frame still leaves at once if the previous one has been answered, or if it has 256 requests.

| By itself, at 150,000 messages/s ([method](hot-nodes.md)) | Account's packets/s, in and out | Its idle time, % | Hub's packets/s | Hub callers' median, ms |
|---|---|---|---|---|
| Fixed threshold | 8,800 and 6,000 | 46 | 5,300 and 4,600 | 12.7 to 18.9 |
| **Half a round trip** | 4,600 and 4,300 | 60 | 3,200 and 3,200 | 13.8 to 14.6 |
| A whole round trip, with two smaller changes | 3,700 and 3,300 | 62 | 2,200 and 2,100 | 11.9 to 21.0 |

The cost is that a busy but distant client waits up to 10 ms more, however idle the node is.
