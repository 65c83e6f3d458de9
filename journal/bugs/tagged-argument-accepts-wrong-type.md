# A tagged enum accepted a number for a variant, and text for bytes

**Found by** a model acting as tester, on real processes.

**Symptom.** Inside an argument with `#[serde(tag)]`, `{"name": 1}` was read as `Sell`, and the text `AQID` as its four ASCII bytes. As parameters of their own, both were refused.

**Cause.** Serde buffers the content of such an enum, and its buffer is more lenient than the decoder. The round-trip check compared only containers and floats.

**Fix.** That check refuses a number or bytes that are encoded again as text, text or an array that is encoded again as bytes, and a number or bytes in place of a member's name.
`#[data]` permits no custom conversion, so no valid value changes its type in a round trip.

The decoder is compiled into each module, so a module of an earlier SDK keeps the behaviour until it is rebuilt.

**Test.** `value_inside_a_tagged_enum_must_have_its_own_type`. Seen to fail with the fix disabled.

**Cost.** None for an argument that equals its own encoding, as a Rust caller's does.
