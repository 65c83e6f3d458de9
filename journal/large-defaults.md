# Large defaults disabled the check of all defaults

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Two unrelated fields had defaults of 550 kB each. An upgrade changed an idle record's limit from 1000 to 5000.

**Cause.** The hexadecimal values exceed `MAX_ENVELOPE_BYTES`, so `write_output` traps. That is [outside any default](trapping-defaults.md), and `describe_defaults`
silently discards every value.

**Fix.** The SDK declares the hash of a default above 64 KiB. A module whose output is still too large is refused.

**Test.** The reproduction `state/large_defaults_disable_check`.

**Cost.** Any change to the encoding of a hashed default counts as a change. The smaller defaults must total under about 1 MiB.
