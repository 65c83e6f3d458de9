# A parameter's large defaults blocked upgrades

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A parameter had two defaults of 550 kB. An upgrade to the same module exceeded `step_count=524288`.

**Cause.** `find_default_value` charges a step for each byte of both modules' values. Before e3df40ac this module was accepted, because its values were
[discarded](large-defaults.md). After it, the oversized output was attributed to the last default, and the others remained.

**Fix.** The SDK declares the [hash of a large default](large-defaults.md), and a step covers 4 bytes, as for a record.

**Test.** The reproduction `state/large_defaults_block_upgrade`.
