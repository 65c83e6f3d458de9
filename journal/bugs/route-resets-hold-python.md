# Route resets keep a Python client on a partitioned node

**Found by** a model acting as tester, on real processes, from timeouts in `known/random_proof_paths`.

**Symptom.** A shard's three replicas were partitioned from four other nodes. In both runs, 7 of 24 clients got no answer until the partition ended after 42 s, although they could reach every node.

**Cause.** A node that cannot reach the shard sends a route reset every 3 s, and `_rewind_queue` clears `ack_deadline` for each. The first timeout of 2 s fits between two resets.
`handle_stream_loss` then doubles it to 4 s, so it never expires again.

**Fix.** A reset leaves the deadline running, and a timeout that follows a reset does not double the next one. By reading, the Rust client does not have this bug: it leaves a node at
a reset that names no leader, or at repeated ones.

**Cost.** An election of over 2 s can make the client change nodes.

**Tests.** `test_route_resets_neither_restart_nor_double_the_ack_timeout` and `known/route_resets_hold_python_client`.
