# A keyed call waits for a predecessor that has no keys

**Found by** a model acting as tester, on real processes. **Open.**

**Symptom.** A name was deployed again in another shard, and the first shard stopped. A keyed HTTP call waited, although the first component never had a key.

**Cause.** Since `57a464ff`, a keyed request [asks each predecessor's shard](key-after-new-deployment.md), and only that shard's answer removes the predecessor.

**Not fixed.** Undoing that commit would let a payment run twice, which is worse. Left to try: asking the shard when the name is unbound, and periodically afterwards.

**Test.** `connectors/keyless_predecessor_blocks_keyed_call` is expected to fail.
