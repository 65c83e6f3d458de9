# A timer of another object of the root's kind ran on the root

**Found by** a model, and reproduced on real processes.

**Symptom.** The root was charged its subaccount's fee, after an upgrade that added `&mut self` to a pending handler, or after `migrate` ran a step that set the timer.

**Cause.** A context that names no object runs on the root, so the check that refuses an added receiver exempted the root's kind. A `Migration` event named no object, so `handlers()` and `get_ref()` fell back to the root.

**Fix.**

- Modules declare which handlers have a receiver. Adding one is refused while the handler is pending and the root's kind has another object. Earlier SDKs declare nothing, so the requester must confirm.
- The object may be freed before the upgrade. So a handler without a receiver marks its context if such an object built it, and becomes a dead letter under a version that adds one.
- The name of a migrating object follows the `Delivery`. For a module of an earlier SDK, the kernel [fails the migration](migration-reads-root.md) if it needs a step or an author's default: it cannot see a step that only compares `get_ref()` with the root.
- The contexts of earlier SDKs have no mark. So the kernel records that a component has freed an object of the root's kind, and the check treats that like a live one.
  This holds for every SDK, because a rebuild or `migrate` hides which one wrote a context. The mark still protects an object that nodes of release 0.2 freed.

Binding every handler to its object was rejected: it keeps the object alive, so a handler that waits for that object's dropped resolver would never run.
Setting `needs_object` for the root's kind was rejected: it would refuse the unchanged rebuild of a module of 0.2.

**Open.** Nodes of releases 0.1 and 0.2 recorded nothing when they freed such an object. Assuming that they did would make every upgrade of their modules with a pending handler need a confirmation.

**Tests.** `state/root_replaces_running_object`, with `--freed`, `--migrate`, `--release-0.2` and `--sdk-0.2`.
`--freed --sdk-0.2 --release-0.2` is an expected failure.
