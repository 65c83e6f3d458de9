# A session's repeat after a new deployment read as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed payment ran, and its name was deployed again. The equal repeat from Python or `vatwork call` got `conflict`, with `outcome_unknown` false.
With `shard=client.find_shard(name)` and a new component in another shard, it ran again.

**Cause.** A fingerprint covers the references of a command, and the new import is another reference. In the second case the program opens another session, because a key identifies one only within its shard.

**Fix.** The shard stores only a hash, so it cannot tell that repeat from a different command. In a session, a key's conflict therefore has an unknown outcome. It stays a `Conflict`, which programs match.
A sessionless key has one target and no references, so its conflict is still definite.

**What remains.** The second case. Searching the name's earlier shards, [as HTTP does](key-after-new-deployment.md), was reasoned about and not built: an HTTP session's key includes the name, and a library's does not.
A program may use one key in several shards, and the search would take over another of its sessions.

**Test.** `connectors/repeat_after_deploy_reads_as_no_effect`, also with `--python`. Its `--find-shard` is expected to fail.

**Cost.** A different command under a used key also reads as unknown.
