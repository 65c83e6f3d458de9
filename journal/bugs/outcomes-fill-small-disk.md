# A client's outcomes filled one node's disk

**Found by** a model acting as tester, on real processes. A regression of [storing outcomes above the quota](outcomes-above-the-quota.md). The fix below is [replaced](../design/outcomes-before-commit.md).

**Symptom.** With `client_quota_mib=4`, 400 saved calls that each returned 1 MB filled a disk of 256 MiB in 6 s, and its node exited. The other two disks had 4 GiB.

**Cause.** Outcomes above the quota were stored while a majority of the disks had any available space. That ignored a minority, and reacted only after the space had been measured again.

**Fix.** Beyond twice the quota, an outcome is stored only while the client stores less than the fullest disk has available. That bound holds with a stale measurement too.

**Rejected, not built.** Slowing the deliveries, as for a component that grows. It would delay the component's other callers, and calls in another shard would not be slowed.

**What remains.** Outcomes within twice the quota are stored whatever the disks, so with the default quota the same calls still stop the node. `--default-quota` is expected to fail.
Applying the bound to them would drop promised outcomes for a disk whose loss the shard survives. That was only reasoned about.

**Tests.** `known/outcomes_fill_small_disk`, and the kernel's `pending_calls_cannot_settle_far_past_the_quota_on_the_small_disk_of_a_minority`.

**Cost.** One full disk is enough to drop outcomes beyond twice the quota.
