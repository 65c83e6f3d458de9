# Committed outcomes were dropped far above a client's quota

**Found by** a model acting as tester. The manual admitted it. **Fixed for keyed calls, and partly for numbered ones.**

**Symptom.** With `client_quota_mib=4`, 83 of 100 committed calls with results of 500 KB got `ResolverDropped`.

**Cause.** Above twice the quota the kernel stores that rejection in place of the outcome, and it also sent it to the waiting caller.

**First fix.** A waiting request gets the real outcome, which takes no storage unless it has references. A repeat still got the rejection, which means "unknown".

**Second fix.** Each pending keyed call reserves 1 MiB. A keyed call that finds twice the quota stored or reserved is refused as overload before it has any effect, and the outcome of an admitted one is always stored.

**What remains.** A fetch of a numbered call, and its outcome if that has references, still get the rejection. A client avoids this by discarding the results that it has read, which it cannot do for keys.
A call is admitted for 256 bytes and can return a megabyte. Storing every outcome would let one token fill the disks. Reserving for numbered calls too would limit a client to 32,768
pending ones at the smallest default quota, and a waiting numbered call delays the later ones, among them the call that would settle the others. Holding back a client's deliveries does not bound the results of
calls that were already delivered. These three were reasoned about, not built.

**Tests.** `known/quota_drops_outcomes`, `keyed_call_is_admitted_only_if_its_outcome_can_be_stored` and `known/quota_drops_keyed_outcomes`. The last one waited until all of its 40 calls were queued.
It now accepts a refusal, and checks that exactly the other calls ran. `known/quota_drops_fetched_outcomes` is expected to fail.

**Cost.** At the smallest default quota, a client can have 16,384 to 32,768 keyed calls pending in a shard; with `client_quota_mib = N`, between N and 2N + 1. A keyed call that stays pending beyond its commit writes two more rows.
