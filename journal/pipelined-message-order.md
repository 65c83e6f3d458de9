# A direct message overtook its sender's pipelined ones

Found by a model acting as tester. A fulfilled promise forwards 128 messages or 64 KiB in its first turn, and no direct message waited for the rest.

Each sender now has a backlog of fulfilled promises, of which only the first forwards. Its new messages join that backlog, whatever their target, and each forwards two older ones.

Test: `direct_messages_follow_those_that_fulfilled_promises_still_hold`.
