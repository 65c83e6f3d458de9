# A mistyped component ID broke all later backups

**Found by** a model acting as tester.

**Symptom.** One call to a component of a shard that did not exist, or one such `$ref`, made every later backup fail, and withheld the
termination proof of a component that had sent to it. A call to `cS.0.0` yielded a termination proof.

**Cause.** An operator's import was checked only if the component was in the session's shard. A message then waited for ever in a channel to
nowhere. `cS.0.0` is the row that holds a shard's own dead letters, and looks like a terminated component.

**Fix.** An import is the only way to name a component, so it is refused. The accepting node asks the control group about a shard that its map lacks,
as it does for a request to one. The kernel refuses the control group's shard, and the root of `cS.0.0`.

**Tests.** `an_import_from_a_shard_that_does_not_exist_is_refused` in the host, and `control_group_and_dead_letter_row_have_no_root` in the kernel.

**Cost.** An import from a shard that the node has yet to learn of waits for the client's resend.
