# Fencing a session's previous process

## Problem

The audit paused a node, let an application write calls 1 to 3 into that node's socket, and killed the application. Its successor
reopened the session by its key, got the same `next_sequence`, and made a call. When the node resumed, call 1 was a conflict, but
calls 2 and 3 had the next sequence numbers and ran. Had the two calls under one number been equal, each process would have taken the
other's result for its own. A live predecessor could also discard the successor's results, or close the session by dropping its handle.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Each open skips many sequence numbers, or returns a new session ID | Needs no new field, so it covers every client. But an open is resent too: a duplicate that a paused node delivers late fences the only live process, and every session is opened with a key. |
| The open carries a random ID, which becomes the owner | A client's own duplicate is harmless. The *predecessor's* delayed open makes it the owner again, and its delayed commands run. |
| The kernel counts the opens, and requests carry the count | The predecessor's commands never run, but its delayed open still fences the successor. |
| Fence at the successor's first numbered command | Spares processes that only share the session. But `next_sequence` is stale by then, so "the commands below it were admitted" is false. |
| The open changes nothing, and a second request replaces the owner if it is still the one that the open reported | Built. No duplicate of either request has an effect. It costs one more round trip, only when the session exists, and 9 bytes in each request. |
| Refuse a connection's numbered commands after one conflicts with another connection's | Built, for clients that send no process ID. |

A client takes a new ID for each attempt. If it kept one, it could become the owner twice, and a third process's delayed request that
names it as the previous owner would succeed.

## Commands with keys

Sharing a session for keyed calls is a documented feature, and the gateways and the command line depend on it. A late keyed call cannot be
mistaken for another, so it needs no fence. A client therefore adds its ID to keyed commands only once it has submitted a numbered one.

## Clients without a process ID

The conflict rule has no false positives, because two different commands under one number prove that there are two processes. With it, none of the audit's three
calls runs, measured with the released Python client. It misses equal commands, a first result that was already discarded, and a change of leader
between the delayed commands. Such a client's open leaves the session without an owner, which fences a predecessor that has an ID.
Its `keep_alive` does not, although `resume_session` used that request: a predecessor sends it too. So it cannot resume a session that has an owner.
