# A redelivered spawn to a promise escaped its tree

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A spawn that was sent to a promise of the `Spawner` became a dead letter, and a member in another shard redelivered it. The new component
still ran after `terminate --tree`.

**Cause.** The [check of a redelivered spawn's parent](redelivered-spawn.md) applied only if the target was the `Spawner` itself.

**Fix.** It also applies to a `spawn` message whose target is a promise.

**Test.** The reproduction `known/redelivered_spawn_escapes_tree`.

**Cost.** A terminated component's letter to a promise is also refused if it is for an application's own method named `spawn`.
