# A timer of another object of the root's kind ran on the root

**Found by** a model, and reproduced on real processes.

**Symptom.** The root was charged its subaccount's fee, after an upgrade that added `&mut self` to a pending handler, or after `migrate` ran a step that set the timer.

**Cause.** A context that names no object runs on the root, so the check that refuses an added receiver exempted the root's kind. A `Migration` event named no object, so `handlers()` and `get_ref()` fell back to the root.

**Fix.**

- Modules declare which handlers have a receiver. Adding one is refused while the handler is pending and the root's kind has another object. Earlier SDKs declare nothing, so the requester must confirm.
- The object may be freed before the upgrade. So a handler without a receiver marks its context if such an object built it, and becomes a dead letter under a version that adds one.
- The name of a migrating object follows the `Delivery`. For a module of an earlier SDK, the kernel fails the migration if the step has an effect or stores the root.

Binding every handler to its object was rejected: it keeps the object alive, so a handler that waits for that object's dropped resolver would never run.
Setting `needs_object` for the root's kind was rejected: it would refuse the unchanged rebuild of a module of 0.2.

**Open.** Two cases remain for modules of earlier SDKs. No fix was attempted for either.

- Their contexts have no mark. Once the object is freed, the root is the only one of its kind, so the upgrade is accepted and the handler runs on the root.
  The kernel does not record that the kind ever had another object.
- The kernel cannot see a step that only compares `get_ref()` with the root, so `migrate` stores the result of the root's branch.
  It could only refuse `migrate` for every non-root object of that kind.

**Tests.** `state/root_replaces_running_object`, with `--freed`, `--migrate` and `--sdk-0.2`.
`--freed --sdk-0.2` and `--migrate --compare --sdk-0.2` are expected failures.
