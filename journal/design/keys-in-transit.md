# Keys in transit

## Problem

A session acknowledges a keyed message before its target has seen the key. The target may then refuse only a repeat. But it removes keys after 25 hours, and a message can wait for longer: for a promise, a move or a
broken link. Its quota for keys also applied only [after the acknowledgement](../bugs/acknowledged-key-is-refused.md).

## Removing keys

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Refuse an old message, or run it | What 0.4 did. Each is wrong for one of two messages with the same bytes. |
| Make it a dead letter | Its sender's later messages pass it, and an operator knows no more than the kernel. |
| Withhold an old message's acknowledgement | A message can become old after it. |
| Each shard reports the time of its oldest waiting claim | One promise that never settles would stop all removals. |
| A claim that has waited 30 minutes pins its hash in every shard | An alarm for each claim, durable pins to release and to repair after a replacement, and still nothing for a broken link. |
| **A shard asks all shards for their waiting claims before it removes keys** | Chosen. It stores nothing, and a silent shard stops removals by itself. |

The last page of each answer follows the sessions' messages that are in the channel and its flow queues. So every earlier claim has arrived or is listed. A listed hash keeps only its own row.

One survey serves for 10 minutes, and the next begins after 5, so a shard with a steady expiry postpones nothing. A row outlasts its retention by an hour, which leaves 50 minutes for a request to reach its session.
That age is the only comparison of two clocks, and precedes the acknowledgement. A message in its target's shard still uses the horizon, which an outage does not advance.

## The quota

| Option | Verdict |
|---|---|
| Count the keys in the session's shard | A client could store its quota in one target from each of 80 shards. |
| The target's refusal lasts for a fixed time | Each expiry admits another burst, without a bound. |
| **The target stores the key and reports the excess; the session's shard refuses until a query finds room** | Chosen. The excess is what was in transit, once for each leader of a session's shard. |

A message to a promise can reach any shard, so it is refused while the client exceeds the quota in any that has reported it.

## Cost

- While keys expire, a shard sends one query to each other shard every 5 minutes, and one more for each 256 waiting claims there. It keeps 16 bytes for each in memory. This was not measured.
- While any shard is unavailable, no shard removes keys, and they count toward their clients' quotas. Each due row is rewritten at doubling intervals, up to an hour.
- A request to a promise or another shard that is over 50 minutes old is always refused. 0.4 refused it after an hour, and only in a shard that had removed a key since.

## A lead, by reading only

A sessionless call that is pending in a former host renews its row every 30 minutes of that shard's service time, and not at its outcome. If that shard is unavailable for hours first, the row can expire
less than 24 hours after the outcome. A repeat in the new host would then run, though only over 25 hours after the call reached its target. A renewal at the outcome should close that. It was neither reproduced nor built.
