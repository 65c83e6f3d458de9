# False channel items

## Problem

[Fuzzing](fuzzing.md) found that a well-formed item which names an absent promise stopped the kernel. The sender
retransmits, so the next leader would stop too. Nodes are trusted not to lie, but a defect in one shard should not take
down the nodes of another.

Checking that rows exist is not enough. A repeated decrement names a row that exists. It ends a count that a local record
owns, the row is freed, and the shard stops much later, at every attempt to use that record.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Catch the panic and restart the kernel | The damage of a false decrement has committed by then. |
| Drop the segment | It is retransmitted, so the channel stays blocked. |
| A row of counts for each identity and peer | Exact, but a further row for each of millions of references. |
| One `exported_count` in each existing row | One byte. A false decrement can end another peer's count, but never a local one. |

Each item is checked just before it applies. A refused call is rejected, a refused one-way message becomes a dead letter,
and the counts of its slots are returned. A plausible lie, such as an invented message, still passes.

A deposed leader meets true items that it cannot explain. It used to drop their segments, after a separate pass over
their slots. It now refuses them like any other, which is harmless because it commits nothing. Refusals are therefore counted
and logged only when they commit, and the simulator asserts that its final leaders have counted none.

## Results

The `channel_items` target runs random guests on two shards, and inserts repeated, altered and spliced items into their
frames. Without the checks, its seeded test stops a kernel within a second. With them, libFuzzer ran 21,000 inputs in
10 core-minutes and found nothing. Its oracle is the kernel's own assertions, because the shards' counts may rightly disagree.
