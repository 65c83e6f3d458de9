# A key that starts with U+0000 is deleted by `close`

**Found by** a model acting as tester, on real processes.

**Symptom.** A Python process made a keyed payment in a keyed session, and closed it. The next process repeated the payment, which ran again. Either key started with U+0000, as one in 256 that are decoded from random bytes does.

**Cause.** That character is `SINGLE_USE_KEY_PREFIX`, which marks the keys that the clients generate for their own resends. `find_remaining_retention` and `close_keeping_keys` do not keep those.
Python's `open_session` and `call_with_key` accept such a key from the application. By reading, so does the Rust client.

**Fix.** Both clients refuse such a key before they send anything. Rust still accepts the form of `generate_single_use_key`, which is public. Escaping the key was rejected: it would change the identity of
keys that are already stored, so their repeats would run again. The schema tells raw gRPC clients that the prefix is reserved.

**Test.** `connectors/python_key_with_leading_zero_byte`, also with `--session-key`, `test_key_with_the_reserved_prefix_is_refused`, and for Rust `empty_and_reserved_keys_are_refused`.

**Cost.** A program that makes keys of arbitrary bytes must add a prefix.
