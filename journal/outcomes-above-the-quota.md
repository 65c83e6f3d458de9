# Committed outcomes were dropped far above a client's quota

**Found by** a model acting as tester. The manual admitted it. **Partly fixed.**

**Symptom.** With `client_quota_mib=4`, 83 of 100 committed calls with results of 500 KB got `ResolverDropped`.

**Cause.** Above twice the quota the kernel stores that rejection in place of the outcome, and it also sent it to the waiting caller.

**Fix.** A waiting request gets the real outcome, which takes no storage unless it has references.

**What remains.** A repeat, a fetch after a lost response, and an outcome with references still get the rejection, which means "unknown".
A call is admitted for 256 bytes and can return a megabyte. Storing every outcome would let one token fill the disks. Reserving a megabyte for each
pending call would limit a client to 32,768 of them at the smallest default quota. Holding back its deliveries does not bound the results of
calls that were already delivered, and stalls a client whose results have keys for a day. These three were reasoned about, not built.
Left to try: reserving the largest result for each keyed call, or for each call of a client that is near its quota.

**Tests.** The reproduction `known/quota_drops_outcomes` passes. `known/quota_drops_keyed_outcomes` is expected to fail.

**Cost.** None.
