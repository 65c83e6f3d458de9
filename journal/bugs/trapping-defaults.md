# One default that read the time disabled the check of all defaults

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** An unrelated field had `#[serde(default = "get_unix_time_us")]`. An upgrade changed an idle record's limit from 1000 to 5000.

**Cause.** One export [evaluates every default](idle-records.md), and the engine discarded its whole output after a trap.

**Fix.** The export announces each default with a syscall, so the engine knows which one trapped, and runs the export again without it. The layouts mark
that default, and a change between it and a constant counts as a change. [Uncompared defaults](uncompared-defaults.md) covers two functions that both trap.

**Test.** The reproduction `state/clock_default_disables_check`.

**Cost.** One more run of the export for each trapping default. A module with more than 128 is refused.
