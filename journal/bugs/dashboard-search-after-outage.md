# The dashboard's search missed a component after an outage

**Found by** a model acting as tester, on real processes.

**Symptom.** For two minutes after an outage of the control group, a search by name found nothing, with no warning.

**Cause.** A list was cached for 100 times the duration of its scan, which included the 10 s timeout. A failed scan of the names counted as an
empty list.

**Fix.** The lifetime follows the number of rows. A search without names lists shard 0 among those that did not answer, and the other
views keep the last names.

**Test.** `scan_that_waited_for_an_outage_is_repeated_as_soon_as_any_other` in `crates/dashboard/src/cache.rs`.

**Cost.** None.
