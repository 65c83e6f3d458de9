# Large defaults disabled the check of all defaults

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Two unrelated fields had defaults of 550 kB each. An upgrade changed an idle record's limit from 1000 to 5000.

**Cause.** The hexadecimal values exceed `MAX_ENVELOPE_BYTES`, so `write_output` traps. That is [outside any default](trapping-defaults.md), and `describe_defaults`
silently discards every value.

**Fix.** The export passes each default to the engine separately. The engine declares the smallest by value, up to 1 MiB in total, and the rest by hash.
An earlier fix refused the module, which release 0.2 had accepted.

**Failed attempt.** The SDK declared the hash of a default above 64 KiB. That [refused safe upgrades](extended-large-default-refused.md) of far smaller modules,
and its code [failed a latency test](slow-link-test-and-module-size.md), so it was removed.

**Tests.** `default_above_the_declared_size_is_compared`, and the reproduction `state/large_defaults_disable_check`.

**Cost.** A hashed default whose encoding changes is [unknown](uncompared-defaults.md), even if it only gains a field.
