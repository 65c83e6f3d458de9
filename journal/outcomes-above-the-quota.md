# Committed outcomes were dropped far above a client's quota

**Found by** a model acting as tester. The manual admitted it. **Partly fixed.**

**Symptom.** With `client_quota_mib=4`, 83 of 100 committed calls with results of 500 KB got `ResolverDropped`.

**Cause.** Above twice the quota the kernel stores that rejection in place of the outcome, and it also sent it to the waiting caller.

**Fix.** A waiting request gets the real outcome, which takes no storage unless it has references. A repeat still got the rejection, which means "unknown".

**Failed attempt.** In `0a6ac1d6` each pending keyed call reserved 1 MiB, and one that found twice the quota stored or reserved was refused as overload. Every keyed outcome was then stored,
but clients could [deadlock](reservation-deadlock.md), so it was undone.

**What remains.** A repeat, a fetch, and an outcome that has references still get the rejection. A client avoids this by discarding the results that it has read, which it cannot do for keys.
A call is admitted for 256 bytes and can return a megabyte. Storing every outcome would let one token fill the disks. Reserving for numbered calls too would limit a client to 32,768
pending ones at the smallest default quota, and a waiting numbered call delays the later ones, among them the call that would settle the others. Holding back a client's deliveries does not bound the results of
calls that were already delivered. These three were reasoned about, not built.

**Tests.** `known/quota_drops_outcomes` passes. `known/quota_drops_keyed_outcomes` and `known/quota_drops_fetched_outcomes` are expected to fail.

**Cost.** None.
