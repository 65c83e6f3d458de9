# A Rust client's map arrived as a reference

**Found by** a model acting as tester, on real processes.

**Symptom.** The argument `{None: 0}` arrived as the reference beside it.

**Cause.** The Rust client lacked the check that the [other encoders](ambiguous-encodings.md) have.

**Fix.** It uses the SDK's `encode_message`, which refuses the map before anything is sent.

**Test.** `connectors/rust_argument_map_becomes_reference`.

**Cost.** Such a map must be sent as a list of pairs.
