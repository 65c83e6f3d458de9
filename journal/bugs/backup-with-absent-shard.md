# A channel that release 0.2 opened to an absent shard failed every backup

- **Found by:** a model that reviewed the fix of [imports from an absent shard](import-from-absent-shard.md).
- **How it showed:** Release 0.2 had accepted a mistyped component ID. After the upgrade, every backup and recount still failed.
- **Cause:** The check of a cut refused any channel to a shard outside it.
- **Fix:** It refuses such a channel only if the peer has sent or acknowledged a segment. Otherwise the sender still has every segment, so the cut lacks nothing. A shard that is added during the capture is still detected, because it changes the control group's outline.
- **Tests:** `known/absent_shard_of_release_0_2`, which also recounts and restores the archive, and `only_an_acknowledged_segment_needs_a_receiver_in_the_cut`.
- **Cost:** None. The message still waits for a shard with that ID.
