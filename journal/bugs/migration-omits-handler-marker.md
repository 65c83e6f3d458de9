# `migrate` omits the marker of a handler without a receiver

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** The step of a subaccount's entry set a timer whose handler had no receiver, and `migrate` succeeded. The subaccount was freed, an upgrade added `&mut self`, and the root was charged the fee. After a migration by reading, it was not.

**Cause.** `Handler::without_receiver` calls `find_borrowed_object`, which does not count as a [fallback to the root](entry-bound-to-root.md). So the migration does not fail, and the context lacks its [marker](root-replaces-object.md).

**Fix.** `find_borrowed_object` counts the fallback itself, so such a step makes `migrate` fail, as one that calls `get_ref()` does.

**Test.** `state/migrate_omits_handler_marker`. The upgrade check refuses its last upgrade, so `--confirmed` passes that check and requires the dead letter that the marker causes.
