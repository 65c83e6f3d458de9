# Order and names for HTTP requests

## Order

The manual promised that a request sent after another's response is delivered after it. The audit sent six one-way messages to a suspended
component and got them in another order. An inbox has a lane for each sender, and serves the lanes in turn. One HTTP caller is many senders:
a session on each node, one for keys, and any that it opens.

| Option; only the last was built | Verdict |
|---|---|
| Answer a `send` after its delivery | It would wait for a suspended component, which is what `send` exists to avoid. |
| One session for all of a token's requests to a component | Nodes cannot share sequence numbers, so every call would store a key: 14,500 calls/s against 17,800 in [the last measurement](http-api.md). It leaves out explicit sessions and a rotated token. |
| One lane for all HTTP requests | Correct, but one token's backlog of calls would delay every other token's. |
| One lane for HTTP's one-way messages, which calls join only while it is not empty | Built. |

A call is answered after its delivery, so nothing can overtake it. Only an acknowledged one-way message needs protection, and a workload
of calls keeps its fair turns. While one-way messages are queued, all HTTP callers of that component wait in arrival order. That is what the promise says.

A `send` from a session in another shard was acknowledged in that shard's outbox, where a direct request could overtake it. It is now answered when the
target's shard has queued it, in three commits instead of one. The message carries a resolver for that receipt, and the resolver's role also tells the
target's shard which lane to use. So no stored message changed its format, and channels have no new item.

`vatwork call` opens a session for each command and had the same fault, so the option is part of the protocol.

Since 0.4 each client has [its own such lane](payers.md).

## Names

A node cached each name until a monitor reported the component's termination. A node that was paused during `terminate` and `deploy` then acknowledged a
send to the predecessor. Without any fault, the monitor's answer waited behind 30,000 rejections.

| Option; only the last was built | Verdict |
|---|---|
| Resolve the name for each request | A commit of the control group on every call, and no calls while it is down. |
| Leases on names, which `deploy` waits out | Safety would depend on clocks. |
| The shard refuses a message whose target came from a cache and has terminated; the node resolves again | Built. It costs one read of a row that the delivery reads anyway. |

This had been [rejected before](http-api.md), because a keyed call could run on both components. But a key belongs to one component, so any repeat after a
rebinding does that. The first version answered a stored key before it checked the target. A caller that reused a key for the successor then got the
predecessor's outcome from a stale node, and its message was lost. The check now comes first, and `GET results` makes it too.

The check is sound only if a name moves after its component has ended. `deploy` kept that rule, but a raw `unbind_name` did not, so nodes now enforce it.
