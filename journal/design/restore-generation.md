# Detecting a restore

## Problem

A consumer outside the cluster kept a cursor into a component's journal. After a restore the journal's counter had rewound, and the consumer silently
missed 4,960 events. Neither side could tell that anything had happened.

## The value

Epochs already had a generation in their high half: random for each restore, and changed by a forced recovery or a replacement. It is exactly the set of
events that can rewind state, so it is exposed as it is.

| Option | Verdict |
|---|---|
| A count of restores | Two restores of one archive would have the same number. |
| The cluster map's generation | A forced recovery rewinds one shard and does not change it. |
| The generation in a session's ID | It is that of the session's shard, which need not be the component's. |
| Ask the component's shard | Built. The request names the component, so it stays valid if components come to move. |

A name can also move to a new component in the same generation, after a termination or a replacement. So HTTP, Python and the command line return the
component's ID with the generation. The request does not check that the component exists, which would let any token probe for IDs.

## The hook

| Option; only the last was built | Verdict |
|---|---|
| Run `start` again, as an upgrade to the same module | It would reject the component's promises and end its transient objects. |
| Queue an event for every component during the restore | A forced recovery has no such step, and all modules would load at once. |
| Run the hook only before the next event | An idle adapter would never tell its bank. |
| A row with the generation that the component knows, checked before each delivery, and a paced scan of those rows | Built. |

The row commits with the hook's effects, which makes it exactly once. Only components that have a hook have a row, so stores of version 1 need no
conversion, and the scan needs no stored cursor. Generation 0 skips both; in a later one a delivery reads one more cached row.
Together with the [epoch fences](lost-shards.md), this added 0.6% to the instructions of the kernel's `call` benchmark in generation 0, in the dev profile.

The hook is a handler with a reserved name. A manifest field or a new event would have changed encodings that released modules decode.

A failed hook suspends the component whatever its trap policy, because a dead letter would let it serve unreconciled. An upgrade does not wait for the
hook, since it is the way to repair one. A hook that an upgrade adds does not run for an earlier restore: it could be months late, and undo good work.

The scan first skipped every component with a non-empty inbox, since any event runs the hook. An admin request does not, so a component that had only
an upgrade queued never ran it until its next message. Review found that, and the scan now ignores the admin lane.
