# A keyed call waits for a predecessor that has no keys

**Found by** a model acting as tester, on real processes.

**Symptom.** A name was deployed again in another shard, and the first shard stopped. A keyed HTTP call waited, although the first component never had a key.

**Cause.** Since `57a464ff`, a keyed request [asks each predecessor's shard](key-after-new-deployment.md), and only that shard's answer removes the predecessor.

**Fix.** The node that unbinds the name asks the predecessor's shard, and removes a predecessor for which no client has a session. It needs that shard anyway, to see the termination.
A predecessor that has keys then is still removed by the first keyed request after they have expired.

**Test.** `connectors/keyless_predecessor_blocks_keyed_call`.

**Cost.** Two more requests when a name is deployed again.
