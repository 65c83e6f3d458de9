# Committed outcomes were dropped far above a client's quota

**Found by** a model acting as tester. The manual admitted it. The fix below still dropped outcomes on full disks, and is [replaced](../design/outcomes-before-commit.md).

**Symptom.** With `client_quota_mib=4`, 83 of 100 committed calls with results of 500 KB got `ResolverDropped`.

**Cause.** Above twice the quota the kernel stored that rejection in place of the outcome, and it also sent it to the waiting caller. A call is admitted for 256 bytes and can return a megabyte.

**Fix.** The quota refuses new commands, before they have an effect. The outcome of a saved call is stored while the client stores less than [each disk has available](outcomes-fill-small-disk.md).
A first fix had only sent the real outcome to a waiting request, which still applies when it cannot be stored.

**Failed attempt.** In `0a6ac1d6` each pending keyed call reserved 1 MiB, and one that found twice the quota stored or reserved was refused as overload. Every keyed outcome was then stored,
but clients could [deadlock](reservation-deadlock.md), so it was undone.

**Rejected, not built.** Refusing a queued call would break the promise that a saved message is delivered. Holding it back until keys expire would stop it for a day, and would not bound the results
of calls that were already delivered, or that run in another shard.

**What remains.** Past that, an outcome beyond twice the quota is still replaced, because storing it could stop a node.

**Tests.** `known/quota_drops_outcomes`, `known/quota_drops_keyed_outcomes`, `known/quota_drops_fetched_outcomes` and the kernel's `outcomes_of_saved_calls_are_stored_far_past_the_quota` pass.
`expected_failure_of_outcomes_far_past_the_quota_on_full_disks` shows the rest. The old bound of three quotas holds only where a disk is short of space; `expected_failure_of_quota_bounding_the_outcomes_of_pending_calls` keeps its other case.
The two cannot both pass, since a result's size is unknown when its call is admitted.

**Cost.** `client_quota_mib` no longer bounds outcomes. Each 256 bytes of it admit one pending call, up to about 400,000, so a client whose calls have large results can use half of the available space in each shard.
It stays in use until it discards results, its keys expire, or an operator runs `session close --discard-keys`.
