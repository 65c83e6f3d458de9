# Verifying which node answers

## Problem

The client remembered the address at which each node had answered, so that tunnels work. Behind a TCP load balancer, that address led to any node.
`cluster status` reported one node's status as another's. Worse, the comparison of logs before a forced recovery could read the stale replica twice, and
accept it: a counter read 1 after 6 had been confirmed.

## Options

| Option | Verdict |
|---|---|
| Compare the node ID in the response | It is too late for a request with an effect, and every new request would need its own check. |
| Put the expected ID in the request | It needs a protocol change, and trusts a removed node to refuse. |
| Use only advertised addresses | It breaks tunnels, and an advertised address can be a load balancer too. |
| **Verify `node-N.vatwork` in the TLS handshake** | Chosen. Every certificate already has that name, since peers verify it. Nothing is sent to a wrong node, and a reconnection is verified too. |

A failed handshake falls back to the advertised address, with the staggered attempts that discovery already had. Since two streams can then open, the
request is sent only after one has been chosen.

Streams of routed requests still verify only `vatwork`: any node forwards them, and they have to work through a load balancer.

## What remains

If only the load balancer is reachable, most nodes show as unreachable. Dialling it until it picks the node would take about as many handshakes as the
square of the node count for one `cluster status`.
