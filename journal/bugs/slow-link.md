# The Rust client never received a large result on a slow link

Found by a model acting as tester, on real processes.

**Symptom.** At 10 Mbit/s, `vatwork call` reconnected 57 times in 30 s, and never got a result of 1 MB.

**Cause.** A ping's answer waits behind the frame in transit. After 600 ms the client dropped the connection, and the next one began the transfer again.

**Fix.** A node that accepts a new connection right after a ping's timeout was not silent. The client then adds an allowance to its timeouts, and doubles it each time. That covers both directions.

**Rejected.** Counting received bytes: the HTTP/2 library shows a frame only once it is complete, and an upload yields none.

**Cost.** The first large transfer is repeated a few times. While the allowance lasts, which a pause of under 2 s can also start, the client leaves a silent node that much later.

**Tests.** `timeout_grows_only_while_the_node_reconnects_at_once`, `clients/large_result_on_slow_link`.
