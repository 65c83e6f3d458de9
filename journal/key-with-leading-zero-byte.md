# A key that starts with U+0000 is deleted by `close`

**Found by** a model acting as tester, on real processes.

**Symptom.** A Python process made a keyed payment in a keyed session, and closed it. The next process repeated the payment, which ran again. Either key started with U+0000, as one in 256 that are decoded from random bytes does.

**Cause.** That character is `SINGLE_USE_KEY_PREFIX`, which marks the keys that the clients generate for their own resends. `find_remaining_retention` and `close_keeping_keys` do not keep those.
Python's `open_session` and `call_with_key` accept such a key from the application. By reading, so does the Rust client.

**Test.** `connectors/python_key_with_leading_zero_byte`, also with `--session-key`, is expected to fail.
