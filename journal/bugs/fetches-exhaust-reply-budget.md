# Periodic fetches used up the budget for pending commands

**Found by** a model acting as tester, on real processes.

**Symptom.** Python clients held 120,000 pending monitors. After 90 s every call of their token got 429, and calls that had been answered timed out.

**Cause.** Each fetch, every 5 s, left the previous request's address in the leader, up to 255 for each command. Those counted toward the budget. Once that was full, the fetch of a pending command was refused too, which stopped the later fetches.

**Fix.** Earlier addresses have a budget of their own. When it is full, a new request replaces the oldest for its command, which is told to fetch again. A fetch that needs no new entry is never refused for the budget.
The Rust client ignores that notice for a superseded attempt, which would otherwise make it fetch once a second.

**Rejected, not built.** Keeping one address for each connection. A node's HTTP callers share one, and several can wait for one key.

**Test.** `connectors/python_fetches_exhaust_reply_budget`.

**Cost.** Up to 16 MiB more for each client. While that is used up, several waiters for one key each fetch once a second.
