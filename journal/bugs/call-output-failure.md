# `vatwork call` hid its effect if its output failed

**Found by** a model acting as tester, on real processes.

**Symptom.** With standard output on a full disk, the command exited with 1 and did not say that the call had run.

**Cause.** It returned the bare error of the write. With `--json`, that also replaced a failure and its unknown outcome.

**Fix.** The message says that the call took effect, or keeps the failure.

**Test.** `connectors/call_hides_effect_if_output_fails`.

**Cost.** None.
