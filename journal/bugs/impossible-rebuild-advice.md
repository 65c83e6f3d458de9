# `migrate` advised a rebuild that does not compile

**Found by** a model acting as tester, on real processes.

**Symptom.** `migrate` fails for a correct module of the 0.1 SDK with two maps of one type. Its only advice is to rebuild the unchanged source, which `#[data]` refuses because a parameter's type is `untagged`.

**Cause.** A regression of the [refusal of ambiguous migrations](migration-by-another-type.md). `deliver_migration` offered no confirmation, and no longer named the remedy of reading each entry.

**Fix.** The refusal also names the remedy that needs no other SDK: a method that rewrites each record. The test follows it, and requires `migrate` to succeed afterwards.

A confirmation was not added: the refusal guards stored data, and the method is safe for every module.

**Test.** `state/migrate_advises_impossible_rebuild --sdk-0.1`.
