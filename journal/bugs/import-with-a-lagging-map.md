# A lagging map made a live component "not found"

**Found by** the simulator, in one of 6,000 new seeds (20227), before any release had it.

**Symptom.** A session's import of a component in a new shard was refused with `NotFound`.

**Cause.** An import from a shard that does not exist waits for ever in the kernel's own tests, so the kernel was made to refuse a shard that its map lacks. That map can lag.

**Fix.** The check was removed. It was also redundant: the host already asks the control group about a shard that it does not know, since only that group can say that one does not exist.

**Tests.** `an_import_from_a_shard_that_does_not_exist_is_refused` in the host. The lagging map has no scripted test.
