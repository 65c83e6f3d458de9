# Reading state, and skipping a poison event

## Problem

A trap in a method that must complete suspends its component. An operator could see neither the event nor the state, and only an upgrade released the queue.
The options below were reasoned about, except where a test or a number is given.

## What a skipped call's caller learns

| Option | Verdict |
|---|---|
| `Trapped`, which says that the call had no effect | False once the letter is redelivered. The caller may have repeated or compensated the call by then. |
| That, and refuse the redelivery | Truthful, but a step that must complete could then never complete. |
| Keep the call pending in the letter | The caller stays blocked, which the skip was meant to end. |
| **`ResolverDropped`, with the trap as its cause** | Chosen. Every client already treats it as an unknown outcome. |

## A repeated command

A [command states its end state](repeated-commands.md). A retry of `resume --skip` must not reach the next poison event, and the cluster cannot know whether the first response arrived.

| Option | Verdict |
|---|---|
| Always require the event's number | Exact, but it adds a look-up to the common case. |
| Refuse for some minutes after a skip, or until a delivery succeeds | A slow retry, or live traffic, defeats it. |
| **Require the number while the last skip's letter exists** | Chosen. Whoever has redelivered or discarded that letter has seen the first command's effect. |

The number is the component's trap count, which is already stored. One row for each component with such a letter holds the rest, and moves with it.

## State

The kernel renders the stored CBOR, so no guest code runs and a suspension does not matter. A record is not migrated, and shows the version that wrote it.

A collection stores no key type, and the key encoding does not describe itself. Finding a handle's type would need the record that holds it, which can be on any earlier page.
So only the root is read for that. For other collections, each key type that the module uses with the entry schema is tried, and the key is shown as bytes unless the readings agree.

A cursor omits the component's `HolderId`. It therefore cannot reach another component's rows, and it survives a move. Each page has an audit record, since a client could start at any cursor.
On three nodes of a machine with a load average above 200, 100,000 entries took 2.8 s.

## The cause of a trap

The first attempt appended it to the component's log. Three kernel tests failed, one of them because a trap must leave no row. Whoever can make a method trap could also have flushed the log.
The leader now keeps its latest 256 causes in memory, at most 8 for each component. A failover loses them.

## Incomplete traces

A trace ID has no time, and no index lists a trace's components. So the search reports each log that has overwritten records, each shard that has deleted exit records, and each shard that is silent for 5 s.
A loss from more than a minute before the oldest event found is left out, or every trace in a long-running cluster would have the warning. A trace that began earlier than that can still lack records unannounced.
