# A parameter's large defaults blocked upgrades

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A parameter had two defaults of 550 kB. An upgrade to the same module exceeded `step_count=524288`.

**Cause.** `find_default_value` charges a step for each byte of both modules' values. Before e3df40ac this module was accepted, because its values were
[discarded](large-defaults.md). After it, the oversized output was attributed to the last default, and the others remained.

**Open.** A step now covers 4 bytes, as for a record. But [hashing large defaults failed](large-defaults.md), so this module is refused.

**Test.** The reproduction `state/large_defaults_block_upgrade`.
