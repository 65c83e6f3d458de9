# An added collection hid a default that reads the time

**Found by** a model acting as tester, on real processes.

**Symptom.** The upgrade is accepted, and an idle record's deadline moves with each read.

**Cause.** The synthetic record of `find_clock_default` has every part, so the collection's default makes a syscall and traps. The check concludes that a read stores the record. A record that lacks that part makes no syscall.

**Fix.** After a trap, the check also decodes a record without optional parts, and one record for each such part. That search runs last, so it cannot use up the budget of the first.

**Limit.** It varies one part at a time, and gives every other enum its first variant. A syscall in that variant can still [hide a default](clock-defaults.md).

**Test.** `state/clock_default_hidden_by_syscall --sdk-0.2`.
