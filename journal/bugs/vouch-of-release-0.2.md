# `vouch` of release 0.2 took effect but reported a failure

Found by a model acting as tester, on real processes.

**Symptom.** The older command could not decode the answer of a newer node, sent its request again until it timed out, and exited with 1.

**Cause.** The response had changed from a list to an object, to carry each replica's refusal.

**Fix.** It is a list again. If any replica refuses, the node answers with a `Conflict` that names each refusal and each shard that has resumed, which both commands print.

**Test.** `known/vouch_of_release_0_2`.
