# The stale node of two refuses a valid token

**Found by** a model acting as tester, on real processes. **Open.**

**Symptom.** One of two nodes was down while a token was created, and later ran alone for 8 s. A Python client with that token failed permanently.

**Cause.** Only a node in a minority [answers an unknown token with `unavailable`](token-unknown-to-one-node.md), and half of a cluster is no minority.

**Not fixed.** Counting half as a minority would also stop an up-to-date node from reporting a revoked token while its peer is down. Left to try: deciding by contact with the leader of the control group.

**Test.** `connectors/stale_node_of_two_refuses_token` is expected to fail.
