# A rollback misplaced a field between objects of the root's kind

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Subaccounts had the kind of the root. After a rollback past `hold`, a fresh account of Ann had Bob's hold.

**Cause.** The [check for misplaced fields](misplaced-fields.md) exempted the root's kind, and not only the root.

**Fix.** The exemption covers the root's record alone. Other objects of its kind must not use the field, like any other struct.

**Failed attempt.** Exempting the root only while it was the one live record of its kind refused the safe rollback of the audit's `added-fields`,
whose other objects leave the field empty.

**Test.** The reproduction `state/root_kind_rollback`, and that audit scenario.

**Cost.** The rollback needs `UnknownFields` if another object of that kind uses the field, or lies beyond the sampled records.
