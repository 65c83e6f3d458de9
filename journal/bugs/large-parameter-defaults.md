# A parameter's large defaults blocked upgrades

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A parameter had two defaults of 550 kB. An upgrade to the same module exceeded `step_count=524288`.

**Cause.** `find_default_value` charges a step for each byte of both modules' values. Before e3df40ac this module was accepted, because its values were
[discarded](large-defaults.md). After it, the oversized output was attributed to the last default, and the others remained.

**Fix.** Equal declarations are not decoded, and cost a step for each KiB of text. The module is [no longer refused](large-defaults.md).

**Test.** The reproduction `state/large_defaults_block_upgrade`.
