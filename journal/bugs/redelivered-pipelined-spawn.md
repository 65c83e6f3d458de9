# A redelivered spawn to a promise escaped its tree

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A spawn that was sent to a promise of the `Spawner` became a dead letter, and a member in another shard redelivered it. The new component
still ran after `terminate --tree`.

**Cause.** The [check of a redelivered spawn's parent](redelivered-spawn.md) applied only if the target was the `Spawner` itself.

**Fix.** It also applies to a `spawn` message whose target is a promise that is unresolved or leads to the `Spawner`.

**A wrong first fix** judged by the method's name alone. Another tester, a model, found that it refused a terminated component's letter for an application's own
`spawn`, although the promise had resolved to an ordinary object.

**Tests.** The reproductions `known/redelivered_spawn_escapes_tree` and `known/method_named_spawn_not_redelivered`.

**Cost.** A letter for an application's own `spawn` is refused until its promise resolves.
