# A repeated `deploy` started a second component after its home was replaced

**Symptom.** A model acting as tester found it on real processes. A `deploy` was interrupted after its spawn, the component moved, and its home was replaced. The repetition started a second component, and the first ran on without a name.

**Cause.** The replacement deleted the home's `keyed_spawns`, so the spawn's key was unused again.

**Fix.** The replacement rebuilds that row from the copy of the key that each host has, or that an image in transit carries. The stale replica may predate the spawn, so it is not the source.
The key of a lost component is still freed.

**Test.** `replaced_home_knows_the_spawn_keys_of_surviving_components`, which fails without the fix.

**Cost.** None.
