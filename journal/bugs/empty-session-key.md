# Sessions with an empty key were one session

**Found by** a model, by reading.

**Symptom.** Every `open_session` of one client and shard with an empty `key` returned the same session. Over raw gRPC an omitted `key` is empty, so unrelated processes shared references and keys, and fenced each other.

**Cause.** The kernel indexes sessions by their key, and checked only its maximum length.

**Fix.** The gateway refuses the empty key as `invalid`, and Python raises `EncodeError`. Opening a new session instead would let a program that has relied on the empty key run its keyed calls again.

**Test.** `empty_and_reserved_keys_are_refused`.

**Cost.** An existing session with the empty key is reachable only by its ID.
