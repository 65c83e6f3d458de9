# A default changed between the sampled times

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An upgrade added a timestamp and raised a default for a period, and an idle record's limit of 1000 read as 5000.

**Cause.** A field with three equal samples [counts as constant](clock-container-default.md) if another field of its struct varies.

**Fix.** Samples can only prove a change. A default that reads the time or the incarnation is unknown if its samples agree.

**Test.** The reproduction `state/default_changes_between_samples`.

**Cost.** Every upgrade needs `migrate` while a record lacks such a field, or `--allow-removed-methods` if it is in a parameter or an awaited value.
That includes each field of a struct whose `Default` reads the time. `state/clock_container_default_refused --unconfirmed` is an expected failure.
