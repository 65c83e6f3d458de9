# A session that predated a move ran a key again

**Found by** a model acting as tester, on real processes.

**Symptom.** A worker opened its session in the shard of `ledger`, which then moved. A second worker paid through `bank` and exited. The first repeated that key, and the payment ran again.

**Cause.** A session reads a name's history only when it opens or imports the name. A call to another component needs no new import, so its `other_shards` stays empty. See [the check](repeat-after-deploy.md).

**Fix.** None was built. Only the control group knows of a move, so a correct check reads each name's history before every keyed call. Keyed calls to names that never moved would then wait for the control group.

**Test.** `connectors/stale_session_repeats_call` is expected to fail.

**Fixed in 0.4.** The target [stores each key](../design/keys-at-their-target.md), so no choice of session runs it again.
