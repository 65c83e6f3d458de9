# A session's repeat after a new deployment read as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed payment ran, and its name was deployed again. The equal repeat from Python or `vatwork call` got `conflict`, with `outcome_unknown` false.
With `shard=client.find_shard(name)` and a new component in another shard, it ran again.

**Cause.** A fingerprint covers the references of a command, and the new import is another reference. In the second case the program opens another session, because a key identifies one only within its shard.

**Fix.** The shard stores only a hash, so it cannot tell that repeat from a different command. In a session, a key's conflict therefore has an unknown outcome. It stays a `Conflict`, which programs match.
A sessionless key has one target and no references, so its conflict is still definite.

**A failed fix of the second case** was `762bcf35`, since undone. Python's `find_shard` returned an integer that remembered the name, and the node searched the name's earlier shards,
[as HTTP does](key-after-new-deployment.md). An HTTP session's key includes the name, and a library's does not. The next tester, a model, used one session key for two names, one of which had
moved to the other's shard. The second name created a session there, the search then preferred it, and a payment ran twice in a program that had been correct. A result of `find_shard` from before the move also
missed the session. Refusing the open when several shards have the key was not tried.

**What remains.** The second case.

**Test.** `connectors/repeat_after_deploy_reads_as_no_effect`, also with `--python`. Its `--find-shard` is expected to fail, as is `connectors/named_shard_repeats_call --cached-shard`. Without that option, the latter guards against the failed fix.

**Cost.** A different command under a used key also reads as unknown.
