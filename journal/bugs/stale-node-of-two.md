# The stale node of two refuses a valid token

**Found by** a model acting as tester, on real processes.

**Symptom.** One of two nodes was down while a token was created, and later ran alone for 8 s. A Python client with that token failed permanently.

**Cause.** Only a node in a minority [answers an unknown token with `unavailable`](token-unknown-to-one-node.md), and half of a cluster is no minority.

**Fix.** A node on one half of the cluster gives that answer too, unless its replica of the control group knows a leader.

**Test.** `connectors/stale_node_of_two_refuses_token`.

**Cost.** Such a node also answers a wrong or revoked token with `unavailable`.
