# Keys that outlast their session

## Problem

A key was a row of its session, and the session belonged to a token. A repeated call ran twice in each of these cases:

| Case | Cause |
|---|---|
| A call is pending for 8 s across a failover; the idle timeout is 10 s | The new leader has no waiting request, so the session expired 2 s after the outcome. |
| A call is pending for longer than the idle timeout, and its caller has left | The same, without a fault. |
| Forced recovery, or a restore | Every session of an earlier generation was closed. |
| A new token, which a restore also requires | Sessions were found by token. |

## Where keys live

A table of keys apart from sessions was the first idea. But a key's fingerprint covers the local names of its target and arguments, and its outcome holds
local names too. They mean nothing without the session's reference table, and the stored fingerprints cannot be recomputed. So the session stays
for as long as it has keys.

A client may hold sequence numbers and names from commits that a restore lost, so the old ID must stay refused. The session therefore *ends* without being freed,
and opening it by its key gives it a new ID, which one row maps to the old. Revocation and an operator's close use the same state.

The idle check finds keys by reading them a page at a time, until it meets one. A count would have needed a write for each keyed call, and a conversion of every stored session.
Pending watches do not keep a session, because repeating one has no effect. Nor do the keys that a node generates for its own resending: otherwise each abandoned
HTTP session with a call that never returns would stay for ever. The first version discarded such results to get past them. If a later key then kept the
session, a delayed resend ran again, so the check now keeps a cursor.

## Whose keys they are

| Option; only the last was built | Verdict |
|---|---|
| The component's, for all tokens | Two applications that both use `order-17` would get each other's results. |
| A `token rotate` that keeps the token's ID | Whoever rotates by `create` and `revoke` still gets duplicates. Backups hold no tokens, so it does nothing for a restore. |
| A chain of predecessors in the control group | The same gap for restores. |
| The client's: all tokens with the same label and grant | Built. The label already named the token's holder, and the identity is a hash that any cluster computes alike. |

The grant is part of the identity because a session holds references: a client token must not open the session of an operator who has the same label.
So a rotation that changes the grant starts without keys.

Stored sessions name only a token. A shard's leader learns the labels from the cluster map and assigns the clients in the background. A version 1 archive
has no tokens, but its audit log records the label and grant of each. A restore reads them from there, and files each session under a stand-in for its client.
That fails for a label that the log had to escape, and for a token that was revoked before the upgrade of a running cluster.
