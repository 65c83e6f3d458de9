# Latency on a slow link depended on the size of an earlier upload

**Found by** a model, in a CI run.

**Symptom.** `calls_do_not_wait_behind_the_large_entries_of_another_group_on_slow_links` allows 70 ms of simulated time. It measured 68.5 ms with a `counter_v1.wasm` of
163,924 bytes, 76.8 ms with 800 bytes more, and 337 ms after an upload of 4 MiB.

**Cause.** The [send window](../design/fan-in.md#bulk-data-on-a-link) kept its limit for ever while unused. The test uploads on fast links and then slows them,
so the next transfer began with a burst whose size followed the module's.

**Fix.** The limit halves for each round trip in which at most half of it is used. That removed the dependence, and exposed three further faults:

| Rule, each added to those above | Slowest call, ms, for every size |
|---|---|
| An unused limit decays | 110 |
| A decayed limit does not measure the base again, which would include the link's own queue | 69 to 73 |
| Growth is in proportion to the distance from the target delay, since doubling overshot it threefold | 66 |
| The delay excludes the return path, where acknowledgements wait behind the peer's bulk data | 43 |

**Failed attempt.** Raising the base only after 100 ms above the target made a transfer with jitter take five times the link's minimum.

**Limit.** A link that is slow from its first packet still counts its first window's queue in the base. The same workload then measured 71 to 99 ms, and 42 to 83 without the last rule.

**Test.** `calls_do_not_wait_on_slow_links_after_an_upload_of_any_size_on_fast_links`.

**Cost.** After a pause of a few round trips, a transfer starts again from 128 KiB.
