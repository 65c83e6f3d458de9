# An acknowledged keyed call was refused, and a waiting repeat ran again

**Found by** models acting as testers, on real processes. The manual stated each case.

| Case | Effect |
|---|---|
| The client's clock is 2 hours behind, or its keys fill the quota in the target's shard | The call was acknowledged and then refused, without a dead letter. Later calls ran. |
| A repeat waits for a promise until its key is removed | It ran again. |

**Cause.** The session's shard acknowledges, and the target's shard applied its limits afterwards. A target that has removed a key cannot tell a late repeat from a late new call. It refused both after a delay in
a channel, and ran both after a wait for a promise.

**Fix.** The limits apply before the acknowledgement, and a target keeps each key for as long as a repeat can be in transit. [Keys in transit](../design/keys-in-transit.md) has the design and its costs.

**Tests.** `old_submission_to_another_shard_is_refused_before_its_acknowledgement`, `new_key_runs_and_repeat_does_not_however_long_they_are_in_transit`, and
`keys_at_the_target_count_toward_their_clients_quota_until_they_expire`, which now asserts that the refusal has no acknowledgement. Each failed without the fix.
