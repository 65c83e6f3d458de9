# Paused voters serve again after a forced recovery

**Found by** a model that read the manual, and reproduced by another on real processes.

**Symptom.** Two voters of three are paused, and the third is forced. They resume behind a partition, and both sides acknowledge increments with the same totals.

**Cause.** They are still a majority of the membership that they know. Restarted voters acknowledged nothing in the same test, and neither did paused ones that could reach the survivor.

**Not fixable.** They receive the same packets as two healthy voters whose third has died, and those must serve. One packet from any node whose map
[records the forced recovery](restart-reverses-fence.md#before-any-contact) now stops them.

**Tests.** `known/lost_voters_return`, and the expected failure with `--paused`.
