# An interrupted `replace-shards` listed no lost components

**Found by** a model that read the manual, and reproduced by another on real processes.

**Symptom.** The command timed out for one of two shards. Neither it nor its repetition named the components of either shard.

**Cause.** It printed its report only after every shard had finished. By then the stale rows were deleted.

**Fix.** It also prints the components to standard error before the first deletion.

**Test.** `known/repeated_replacement --components`.
