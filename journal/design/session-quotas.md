# Quotas for sessions

## Problem

A client token opened a session with an idle timeout of 136 years and watched a 1 MB promise 300 times. Each replica stored 278 MB outside every quota.
Revoking the token freed nothing, and no command showed the session. Reading the schema found more of the kind:

| What grows | Now |
|---|---|
| Pending watches or calls that all settle later with a large outcome | Checked again when each settles. |
| The outcome of a pipelined call, which a 192-byte name keeps after its result is discarded | Charged to the session. |
| One-way messages that become dead letters, and large messages to a suspended component | Charged to the session, also after it has closed. |
| Keys, names, and the number of sessions | Charged, and limited. |

## Two quotas

One number could not serve. A day of keys at 1,000 calls/s is about 22 GB, so the client's quota is as large as a component's. A watch copies an outcome
without any delivery, so a much smaller quota for each session stops watches.

The first version refused calls at the session's quota too, after letting them wait 5 s for discards. Reading the clients showed that this could not work. They
send a session's requests in order through a shrinking window, so the discards would wait behind the refused calls. And a program that awaits a thousand 1 MB results
together discards none of them in time.

A watch that settles above a quota fails, and can be repeated. A call has had its effect, so its outcome is stored up to twice the client's quota, and
was then replaced by a rejection that means "unknown". That now happens [only on full disks](../bugs/outcomes-above-the-quota.md). Keeping a reference to the promise in place of a copy was only reasoned about: it helps only where outcomes are shared.

At first the session's quota counted everything that the session stored. Review found that 12 keyed calls/s, kept for a day, then made every
watch of more than 256 bytes fail. It now counts only what results store beyond their flat charge.

## Counting without writes

A local call writes three rows. An exact total would add a row for the session and one for its client to each batch. Instead each result costs a flat 256 bytes
through the count that the session's row already has, only larger results update a sum, and the client's account follows in steps of 16 KiB.
Messages under 4 KiB are not charged while they are queued, because the queues' limits bound their number.

Cachegrind, on the kernel's `call` benchmark with 256,000 calls, one run each: this entry's changes together with [fencing](session-fencing.md) and
[order](sequential-requests.md) took it from 12.05 to 12.61 billion instructions (+4.6%), with the same writes and log bytes. The first guess had been that
some twenty more reads of cached rows for each call were negligible. A short path for a request from the previous one's token, and comparing only
the account with the quota, saved 0.42 billion on a later commit, which leaves about 1%.

Rows of format version 1 were never charged. The sums stop at 0 when such rows are freed, so they can be too low until those are gone.
That avoids reading every stored result during the upgrade. `recount` checks the sums of newer sessions, and every client's account.

## Revocation

A request from the control group to every shard would need retries and state of its own. Instead a leader reads all its sessions, 32 in each slice, when
it starts and when the tokens change. A session that two tokens of a client have used ends with the second, so a rotation does not interrupt it.

## What remains

- Quotas apply in each shard, so a client's total is the quota times the number of shards.

## The default was a rate limit

A day of keys reached 16 GiB at 770 calls/s, where version 1 served 14,500 until its disk was full. A larger constant would let one client fill a small disk further, so the default now follows the
disks as a component's quota does: twice the available space. It never falls below 16 GiB, because a shrinking quota drops outcomes, and a full disk must not do that to a small client.
