# Automatic placement stays on

Under 0.4, an automatic move could [reorder messages](../bugs/move-forgets-resolution.md), and let a keyed call run twice. Placement was to be off by default for as long as either was known.

After the fixes, no move under 0.5 is known to break a documented order or repeat a key. The remaining reordering concerns components that 0.4 has moved, which turning placement off would not help. So it stays on.

Evidence that would change this:

- **An unproven lead.** A model acting as tester ran a random workload of trades under moves and faults. In 2 of 5 runs its checker saw a timer pass a message by 12 and 34 ms, and in none of 3 on 0.4.
  The checker uses the start of a delivery, and both deliveries were long, so it may have misjudged them. Nobody has traced it.
- **Two orders that the manual does not promise** can still change with a move, by reading. Later calls' results can overtake earlier ones and the messages that are pipelined to those.
  A resolution that the component has heard from another may be unknown to its new shard. Neither has a test.
- **The stalls** in the [known issues](../../docs/known-issues.md) are unchanged.
