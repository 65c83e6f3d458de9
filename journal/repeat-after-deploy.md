# A session's repeat after a new deployment read as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed payment ran, and its name was deployed again. The equal repeat from Python or `vatwork call` got `conflict`, with `outcome_unknown` false.
With `shard=client.find_shard(name)` and a new component in another shard, it ran again.

**Cause.** A fingerprint covers the references of a command, and the new import is another reference. In the second case the program opens another session, because a key identifies one only within its shard.

**Fix.** The shard stores only a hash, so it cannot tell that repeat from a different command. In a session, a key's conflict therefore has an unknown outcome. It stays a `Conflict`, which programs match.
A sessionless key has one target and no references, so its conflict is still definite.

For the second case, Python's `find_shard` returns an integer that remembers the name. `open_session` sends it as `OpenSession.component_name`, and the node searches the name's earlier shards, [as HTTP does](key-after-new-deployment.md).
Searching from the client was dropped: a node of release 0.2 ends the stream at an unknown request, but ignores an unknown field.

**What remains.** A shard number that a program takes from an ID, as Rust programs do, or converts. It cannot be told from a deliberate one: a program may use one key in several shards, and a search of all
of them would take over another of its sessions. Nodes of release 0.2 have no history to search.

**Test.** `connectors/repeat_after_deploy_reads_as_no_effect`, also with `--python` and `--find-shard`. Its `--find-shard --plain-number` is expected to fail.

**Cost.** A different command under a used key also reads as unknown. Opening with `find_shard` and a key takes a further round trip, waits for the name's earlier shards, and can return to a session that was opened there under the same key for another name.
