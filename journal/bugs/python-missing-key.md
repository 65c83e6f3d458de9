# `call_with_key(None, ...)` made a call without a key

- **Found by:** a model acting as a tester.
- **How it showed:** A payment whose key was `None`, as from `dict.get`, ran again when it was repeated. A fractional `idle_timeout_s` raised a `TypeError` from protobuf.
- **Cause:** The internal method uses `None` for "no key", and the public one passed its argument on unchecked.
- **Fix:** Every identifier must be a string, or the client raises `EncodeError` before sending. A fractional timeout is rounded up.
- **Test:** `test_missing_idempotency_key_is_refused`.
- **Cost:** None.
