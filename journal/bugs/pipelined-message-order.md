# A direct message overtook its sender's pipelined ones

Found by a model acting as tester. A fulfilled promise forwards 128 messages or 64 KiB in its first turn, and no direct message waited for the rest.

Each sender now has a backlog of fulfilled promises, of which only the first forwards. Its new messages join that backlog, and each forwards two older ones.

At first they did so whatever their target. A model that tested the fix showed that this held a payment to an unrelated escrow until after its timeout. Now only a message that may have the same target component joins.

Tests: `direct_messages_follow_those_that_fulfilled_promises_still_hold`, `message_does_not_wait_for_pipelined_messages_to_another_component`.
