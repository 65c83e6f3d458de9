# A failed `cluster init --add` blocked its repetition

**Found by** a model acting as tester, with a full file system under the cluster's directory.

**Symptom.** The repetition, and `certificates renew`, failed with `cannot read file=.../node-4/node.toml` until the operator deleted that directory.

**Cause.** A node's directory was filled in place, and every `node-N` directory counts as a node.

**Fix.** All new directories are written inside a temporary one, and then renamed. That alone missed a later write, as the next tester, a model, showed:
if `client.toml` failed, the directories stayed and the repetition was refused. That file is now written first, and a failure to write a sole founder's seeds removes the directories.

**Test.** The reproduction `operator/failed_node_addition_blocks_renewal`, also with `--client-file`.
