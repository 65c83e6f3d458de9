# Large defaults disabled the check of all defaults

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Two unrelated fields had defaults of 550 kB each. An upgrade changed an idle record's limit from 1000 to 5000.

**Cause.** The hexadecimal values exceed `MAX_ENVELOPE_BYTES`, so `write_output` traps. That is [outside any default](trapping-defaults.md), and `describe_defaults`
silently discards every value.

**Fix.** A module whose output is too large is refused, so no value changes.

**Failed attempt.** The SDK declared the hash of a default above 64 KiB. That [refused safe upgrades](extended-large-default-refused.md) of far smaller modules,
and its code [failed a latency test](slow-link-test-and-module-size.md), so it was removed.

**Test.** The reproduction `state/large_defaults_disable_check`. It requires the module to be accepted, so it is an expected failure.

**Cost.** A module's defaults must total under about 1 MiB.
