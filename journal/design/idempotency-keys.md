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

| Option; only the last two were built | Verdict |
|---|---|
| The component's, for all tokens | Two applications that both use `order-17` would get each other's results. |
| A `token rotate` that keeps the token's ID | Whoever rotates by `create` and `revoke` still gets duplicates. Backups hold no tokens, so it does nothing for a restore. |
| A chain of predecessors in the control group | The same gap for restores. |
| The client's: all tokens with the same label and grant | Built, and removed in review: see below. |
| The client's: a token and those that are declared to replace it | Built. |

Version 1 allowed equal labels, and promised that no token could use another's session. With label and grant as the identity, the upgrade would have merged
two applications that were both labelled `web`: one's keyed call would get the other's result and never run. A later token would also have
inherited whatever the holder of a stolen one had stored. Version 1 documented no rotation, so the only procedure was `create` and `revoke`.

Nothing in those two commands tells a rotation from a second application, and either guess gives wrong results silently. Merging only at the revocation
fails both ways: the application switches before it, and the surviving token may be a stranger's. So the control group refuses the ambiguous `create`, which breaks
scripts that reuse a label, but with an error that names the choice. It decides by itself only for the documented procedure after a restore, and only if one client fits.

A client's ID is that of its first token, so every token of version 1 is its own client. Every cluster's first operator token has one fixed client. Adopting the backup's
at the end of a restore was considered, but nodes would have learned the change at different times. The table of past tokens has no secrets and is backed up, which
closes the gap of the earlier options. For version 1, a conversion fills it from the audit log. It compares the recorded text, and so needs no parser for labels.

The grant must be equal because a session holds references: a client token must not open an operator's session. So a rotation that changes the grant starts without keys.

Stored sessions name only a token. A shard's leader learns the clients from the cluster map and assigns them in the background, and a restore files each such session under a
stand-in for its client. The keys of a token that was revoked before the upgrade of a running cluster are lost, as are the restored keys for a token that was created before the restore.

The review also suspected that a resend after the acknowledgement could be refused as stale and reported as "not found". It cannot: the client then sends only `Fetch`.

## One request on two components

A shard refused every keyed call whose [cached target](sequential-requests.md#names) had ended, stored key or not, so that a key reused for the successor would reach it. But if the acknowledgement
of a saved call was lost, and the name moved before the node's own resend, that resend was refused too, and the node ran the call again on the successor.

| Option; only the last was built | Verdict |
|---|---|
| Answer any stored key first | The earlier fault: a new request gets the predecessor's outcome. |
| Answer it first only for a resend | The same fault, if a new request is resent. |
| Verify the name before each keyed call | Two commits for each. |
| Report an unknown outcome | The caller repeats the request, which then runs on the successor. |
| Store the trace ID with each result | Exact, but a new field or row for every keyed call. |
| Put 24 bits of the trace ID's hash into the 64-bit fingerprint | Built. A resend keeps its trace ID, and a new request has another. Stored fingerprints stay valid, since 40 bits are compared. |

A new request is mistaken for a resend once in 16 million, and only if it has the same key and arguments and reaches a node with a stale name.
If the keyed session ends during a request and the name has moved as well, the node reports an unknown outcome instead of trying the successor.

A caller's own repetition after `deploy` has the bytes of a new request, and [is refused](../bugs/key-after-new-deployment.md).
