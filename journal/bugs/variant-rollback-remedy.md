# The remedy of a refused rollback did not compile

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A version added a field to an enum's struct variant. The [refusal of its rollback](misplaced-fields.md) asked for an `UnknownFields` member, which did not compile.

**Cause.** `#[data]` supports that member only in a struct.

**Fix.** The refusal and the manual say to change the variant to a newtype variant, which has the same encoding, and to add the member to its struct.

**Test.** The reproduction `state/variant_field_rollback` applies the remedy that the refusal names, moves the value, and reads the field after the next upgrade.

**Cost.** None.
