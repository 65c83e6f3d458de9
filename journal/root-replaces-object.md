# A timer of another object of the root's kind ran on the root

**Found by** a model, and reproduced on real processes.

**Symptom.** The root was charged its subaccount's fee, after an upgrade that added `&mut self` to a pending handler, or after `migrate` ran a step that set the timer.

**Cause.** A context that names no object runs on the root, so the check that refuses an added receiver exempted the root's kind. A `Migration` event named no object, so `handlers()` and `get_ref()` fell back to the root.

**Fix.**

- Modules declare which handlers have a receiver. Adding one is refused while the handler is pending and the root's kind has another object. Earlier SDKs declare nothing, so the requester must confirm.
- The object may be freed before the upgrade. So a handler without a receiver marks its context if such an object built it, and becomes a dead letter under a version that adds one. Contexts of earlier SDKs have no mark.
- The name of a migrating object follows the `Delivery`. For a module of an earlier SDK, the kernel fails the migration if the step has an effect or stores the root. It cannot see a step that only compares `get_ref()` with the root.

Binding every handler to its object was rejected: it keeps the object alive, so a handler that waits for that object's dropped resolver would never run.
Setting `needs_object` for the root's kind was rejected: it would refuse the unchanged rebuild of a module of 0.2.

**Tests.** `state/root_replaces_running_object`, with `--freed`, `--migrate` and `--sdk-0.2`.
