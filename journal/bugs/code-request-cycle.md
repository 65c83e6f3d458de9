# Two joining nodes waited 120 s for each other's machine code

Found by a model acting as tester, in 5 of 96 additions of two nodes.

**Cause.** Each node derives the [request tree](../design/shared-compilation.md) from its own map, and holds a module's lock while it fetches. A server checked the requester's rank
only when the request arrived. So A asked B under one map, and B asked A under the next, in which B had received a leadership. Both kept sending keepalives until the request's timeout.

**Fix.** A client checks the ranks again at each keepalive, and compiles by itself if its parent no longer ranks before it. Under one map the waits have no cycle, and two nodes that exchange keepalives soon have one map.
An order that is independent of the map, such as by node ID, would also work, but would make the leaders of hubs compile. Releasing the lock during a fetch would let the two requests forward to each other without end.

**Test.** `request_ends_once_the_map_ranks_the_pending_parent_after_this_node`.
