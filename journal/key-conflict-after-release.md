# A repeated keyed call was a conflict after a release

**Found by** a model acting as tester, in Python and over HTTP.

**Symptom.** A program imported a component, made a keyed call and released the reference. Its second run got `conflict` with "no effect",
although the call had run and was the same.

**Cause.** A key's fingerprint covers the names in its command, and an import after a release allocated a new name.

**Fix.** A session's name is [a hash of its referent](reused-session-names.md), so the second import gives the first name.
A fingerprint of identities was rejected: it cannot be computed for a repeat that uses the released name, which must get the outcome too.
Letting the result hold its command's names would keep released objects alive for the key's retention.

A name that release 0.2 issued changes once, at its first release after the upgrade.

**Tests.** `keyed_call_gets_its_outcome_after_its_target_is_released_and_imported_again` in the kernel, and the reproduction `clients/key_conflict_after_release`.

**Cost.** None beyond that of the names.
