# A rollback misplaced a field between objects of the root's kind

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Subaccounts had the kind of the root. After a rollback past `hold`, a fresh account of Ann had Bob's hold.

**Cause.** The [check for misplaced fields](misplaced-fields.md) exempted the root's kind, and not only the root.

**Fix.** The exemption applies only while the root is the one live record of its kind.

**Test.** The reproduction `state/root_kind_rollback`.

**Cost.** With other objects of that kind, the rollback needs `UnknownFields` even if only the root uses the field.
