# A tagged enum accepted a number for a variant, and text for bytes

**Found by** a model acting as tester, on real processes.

**Symptom.** Inside an argument with `#[serde(tag)]`, `{"name": 1}` was read as `Sell`, and the text `AQID` as its four ASCII bytes. As parameters of their own, both were refused.

**Cause.** Serde buffers the content of such an enum, and its buffer is more lenient than the decoder. The round-trip check compared only containers and floats.

**Fix.** That check refuses a number or bytes that are encoded again as text, text or an array that is encoded again as bytes, and a number or bytes in place of a member's name.
`#[data]` permits no custom conversion, so no valid value changes its type in a round trip.

**The first fix was incomplete.** A model acting as tester got the same conversions under an alias, in a set and in a map's key. The check did not compare an entry whose key the output lacks,
and dropped the errors in a set, whose elements it can pair wrongly.

- An alias is paired with the key that can replace it without changing the decoded value. That alone would also pair two fields that have their defaults, such as a skipped `[]` and empty bytes,
  and refuse valid input. So the two keys together must also be a duplicate.
- A set's elements and a map's compound keys are paired by position. An error is confirmed by decoding the container with that member alone.

**What remains.** Pairing by position can hide an error: in an unsorted set of several variants, the mistyped element can meet one of another variant. Decoding each differing element alone would find it,
but telling a set from a `Vec` costs a decode of all arguments, so valid arguments with many arrays would take quadratic time. `expected_failure_of_mistyped_element_in_an_unsorted_set_of_variants` shows it.

The decoder is compiled into each module, so a module of an earlier SDK keeps the behaviour until it is rebuilt.

**Test.** `value_inside_a_tagged_enum_must_have_its_own_type`. Seen to fail with the fix disabled.

**Cost.** None for an argument that equals its own encoding, as a Rust caller's does. An alias costs up to three more decodes, once, for each field that the input omits. An unsorted set of several variants can cost one for each element.
