# Coalescing a client's frames

## Problem

An open-loop client sent each call as soon as it was made, so 25,000 calls/s to one component were nearly as many packets. On
our VMs a packet costs a node about 35 µs of CPU, and the call in it about 12.

## Design

A connection is busy while its requests are less than 1 ms apart on average. A busy connection that has sent a frame holds
the next one until the node sends a frame, it has 32 requests, or 4 ms have passed. So a caller that waits for each reply is never delayed.
