# A reference from a repeated key vanished

**Found by** a model acting as tester.

**Symptom.** A process repeated a keyed call and received a reference, which became invalid although it had not released it.

**Cause.** Only the first outcome made the session hold its names. If an earlier process had released them, they lasted only as long as the stored result.

**Fix.** Each repeat or fetch of a key holds the names in its result again.

**Test.** `reference_from_a_repeated_key_outlasts_the_key` in the kernel.

**Cost.** A repeat writes a row for each name that was released. A delayed duplicate can hold a name until the next release or the session's end.
