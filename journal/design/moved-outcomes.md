# Outcomes move with their component

**Problem.** A message to a promise keeps its sender's order only if the sender's shard has the outcome, and [a move lost it](../bugs/move-forgets-resolution.md).
What a component can reach has no bound: an outcome can hold further promises, as a stream of values does, and those can form cycles.

| Option | Why not |
|---|---|
| Move each promise's record with its creator | It changes the promise's ID and the routes of all results, and does nothing for other components' promises. |
| Let the destination subscribe to every promise, and wait | The pause would depend on every shard with a record, and an unresolved promise has no answer. |
| Send each outcome with its row, recursively | One step of the source would have no bound. |
| Send only outcomes that are a single reference | A component can watch a promise again, and so get a nested one that it has handled before. |
| Keep the work list in memory | The rows that led to it have left, so a new leader could not rebuild it. |

**Decision.** Each settled promise in a row that leaves joins a durable queue, `image_outcomes`. A last stage sends their outcomes, whose promises join the queue in turn.

- A row of the queue holds a count. A destination that has a proxy already returns its decrement at once, and the source could otherwise free the outcome before sending it.
- The set of visited promises is volatile. A new leader can send an outcome twice, which has no effect.
- A promise that settles during the export is excluded. The first design sent those too. But if P settles after its row has left and Q then settles before its row leaves, the outcome of Q would overtake that of P,
  which comes through a subscription. The exclusion also ends a chain that grows ahead of the export.
- The preparation counts the outcomes that the component's imports lead to, up to 262,144, and refuses a pause that is too long. `inspect` and the first offer do not include them.

**What a move can still change.** The guarantee is about what the sender's shard has learned. A program that relies on more, because two components or two records share a shard, can notice a move:

- The results of calls from before a move pass through the former host, so those of later calls can overtake them. So can the messages that were pipelined to them.
- A component that hears of a resolution from another component, or that receives a promise again after dropping it, may be in a shard that has yet to learn the outcome.

Neither order holds for a promise of another shard without a move.
