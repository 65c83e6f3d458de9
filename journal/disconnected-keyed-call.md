# A disconnect leaked the references in a keyed HTTP result

Found by a model acting as tester, on real processes.

**Symptom.** Objects that a sessionless keyed call returned were never freed if its caller had disconnected.

**Cause.** The request's handler released them, and a disconnect drops the handler.

**Fix.** A dropped handler leaves the wait and the release to a task. If the node itself dies first, the references stay until a repeat or a fetch of the key, or until the nodes' shared session expires.

**Cost.** One task for each abandoned keyed request, until its outcome.

**Test.** `connectors/disconnected_keyed_call_leaks`.
