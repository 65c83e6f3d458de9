# A disconnect leaked the references in a keyed HTTP result

Found by a model acting as tester, on real processes.

**Symptom.** Objects that a sessionless keyed call returned were never freed if its caller had disconnected.

**Cause.** The request's handler released them, and a disconnect drops the handler.

**First fix.** A dropped handler left the wait and the release to a task. The references still leaked if the node died first.

**Fix.** The nodes' shared session does not hold the names in a keyed outcome. Only the stored result counts them, so they expire with the key, and no node sends a release.

**Cost.** None.

**Tests.** `connectors/disconnected_keyed_call_leaks`, also with `--crash`.
