# Limiting outcomes before their commit

## Problem

A client's quota was checked when an outcome reached its session, after the call had committed. The kernel could then only [drop the outcome](../bugs/outcomes-above-the-quota.md) or
[fill a disk](../bugs/outcomes-fill-small-disk.md), and two factors and a minimum of 16 GiB chose between those. With default settings it did both.

## Decision

An outcome that arrives is stored. Every limit acts on the delivery that produces it, where its size is known and nothing has committed.

| Outcome | What happens | Why not the other way |
|---|---|---|
| Direct, to a session of the same shard | Above the quota, the delivery is rolled back with a definite rejection. | Waiting would hang a program that reads its results only when all have arrived. |
| Deferred or from a tail call | Stored. The producer is slowed once the client stores more than the fullest disk has available. | A rollback would skip the credit after a committed debit, because of a client's storage. |
| From another shard | The same. | The producer does not know the client's usage. |

The first version rolled back the result that would cross the quota. A client with only large results then never exceeded it, so its new calls were still admitted, and each spent its key on a rejection.
Two reproductions showed that. The crossing result is now stored, so later commands are refused before they are saved.

The first plan had the session's shard defer the channel items that carry large outcomes. A channel is FIFO, so one client would then have stopped all traffic from that peer, proofs included, until its keys expired.
Pausing the whole component, as its own growth does, has that fault on a smaller scale.

The session's shard instead reports the credit of that one sink as exhausted, as it already does for spawns on a full disk. Only the lanes whose delivery answers that session wait, the report expires by itself, and the
overdraft allows one delivery a second. So nothing deadlocks, and a minority's disk only slows growth. No state or message was added.

The default quota is a quarter of the fullest replica's available space. Without any minimum, one disk that another program has filled would refuse every client of a shard that survives its loss, so an eighth of the reserve remains.

Refusals for the quota are no longer stored, which removes the factor that bounded them. A [chain's gap](chains-of-calls.md) answers their resends.

## Cost

- A saved call can be rejected for its caller's storage. Under a key, that rejection is the key's outcome.
- A client's default quota on a disk with 512 GiB available falls from 1 TiB to 128 GiB.
- On a disk that stays full, pending calls still add one outcome a second for each component and session, until they have run. Channels that are already filled add their windows.
