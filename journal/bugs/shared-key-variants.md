# A map's entry vanished if another map's key had its variant

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An upgrade from a module of the 0.1 SDK changed the Rust name of a key's variant. It was accepted, and the entry became unreachable.

**Cause.** The [check of stored keys](hidden-types.md) accepted a key that any map with the same value type could read.

**Fix.** The check finds each collection's handle in the sampled records, and reads its keys with that handle's type. If it finds no handle, a key that one
candidate type reads and another lacks needs the requester's confirmation. Requiring that for every such key was rejected, because it would refuse unchanged
rebuilds.

**Test.** The reproduction `known/shared_key_variant`.

**Cost.** Such an upgrade decodes the sampled records.
