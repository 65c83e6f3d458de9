# An earlier result of `find_shard` missed the session in the name's new shard

**Found by** a model acting as tester, on real processes.

**Symptom.** One process kept a result of `find_shard` while the name moved. Another made a keyed call in the new shard. The first repeated it, and it ran again.

**Cause.** `Preparation::FindSession` takes the client's shard for the current one, and `NameHistory.shards` has only the predecessors' shards.

**Fix.** None yet.

**Test.** `connectors/named_shard_repeats_call --cached-shard` is expected to fail.
