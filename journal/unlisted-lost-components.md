# An interrupted `replace-shards` lists no lost components

**Found by** a model that read the manual, and reproduced by another on real processes.

**Symptom.** The command timed out for one of two shards. Neither it nor its repetition named the components of either shard.

**Cause.** It prints its report only after every shard has finished. By then the stale rows are deleted.

**Open.** Left to try: printing the report before the first deletion.

**Test.** The expected failure `known/repeated_replacement --components`.
