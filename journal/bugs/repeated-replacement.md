# A repeated `replace-shards` timed out

Found by reading, and reproduced by a model acting as tester, on real processes.

**Symptom.** The command was interrupted after it had finished one of two shards. Repeating it timed out without a reason.

**Cause.** The finished shard waits to compare its channels with the unfinished one. Any shard in a comparison answered "try again", because it might yet prove replaceable.

**Fix.** A finished replacement refuses, and the command checks every named shard before it reads the cluster. The error says to name only the shards whose status asks for it.

**Test.** `known/repeated_replacement`.
