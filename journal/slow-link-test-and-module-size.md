# The slow-link test depends on the size of the counter's module

**Found by** a model, in a CI run.

**Symptom.** `calls_do_not_wait_behind_the_large_entries_of_another_group_on_slow_links` allows 70 ms of simulated time. With a `counter_v1.wasm` of
163,924 bytes, 60 of 60 seeds passed. With one of 164,726 bytes, all 60 failed at 76.8 ms, also with a test binary that predated the change.

**Cause.** Not traced. The test uploads that module before it measures, so the likely cause is the state in which the upload leaves each link's [send window](fan-in.md).

**Open.** The [change to the SDK](large-defaults.md) that enlarged the module was removed. The window and the test's limit are unchanged, so
another change to the SDK or to the compiler can fail the test again.
