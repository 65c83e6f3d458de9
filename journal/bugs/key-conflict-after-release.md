# A repeated keyed call was a conflict after a release

**Found by** a model acting as tester, in Python and over HTTP.

**Symptom.** A program imported a component, made a keyed call and released the reference. Its second run got `conflict` with "no effect",
although the call had run and was the same.

**Cause.** A key's fingerprint covers the names in its command, and an import after a release allocated a new name.

**Fix.** A session's name is [a hash of its referent](reused-session-names.md), so the second import gives the first name.
A fingerprint of identities was rejected: it cannot be computed for a repeat that uses the released name, which must get the outcome too.
Letting the result hold its command's names would keep released objects alive for the key's retention.

A tester showed that a name of release 0.2 still changed at its first release after the upgrade. Such a name is now never released if it keeps
nothing alive, which covers every root. One for another object or a promise still changes once: keeping it would keep its referent for as long as the session.

**Tests.** `keyed_call_gets_its_outcome_after_its_target_is_released_and_imported_again` in the kernel, and the reproductions `clients/key_conflict_after_release`
and `clients/name_of_release_0_2_conflicts`.

**Cost.** None beyond that of the names.
