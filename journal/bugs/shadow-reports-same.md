# `--shadow` reported `same` for versions that paid other amounts

**Found by** a model acting as tester, on real processes.

**Symptom.** A version passed that stored 100 times the amount in a handler's context, paid it in a handler, or debited it and added a method. So did any version after a move or a second run.

**Cause.** Five comparisons did not run, and each then counted as passed. The footprint omitted watchers and timers. Any change of the interface disabled the comparison of stored values. One pause for the
shard meant that the first delivery of a burst always won. A replaced run, and a new host without the module, answered as if they had found nothing.

**Fix.** The footprint has watchers, timers, cancellations and contexts. Only the records of `Verdict::changed_owners` are exempt, and a difference in them is reported as `has_uncompared_state`. Each method has its own
pause, multiplied by the number of methods. A token bucket for the shard was rejected: under load it favours the start of a burst again.

The kernel answers `NotSampled` while it cannot sample. At the first such poll, or silence, the driver repeats the dry run, which compiles the module in a new host. A second in a row fails the run.
Refusing a second run instead would also refuse one that starts within 10 s of the first one's end.

Deliveries that cannot be compared were [a separate bug](shadow-skips-deliveries.md).

**Test.** The four new `shadow_run_*` tests of the kernel. Seen to fail against the crate without the fix. `releases/second_shadow_ends_first` and `assumptions/shadow_stops_after_move` run the driver, and fail on 0.4.

**Cost.** One lookup of the method for each delivery to a sampled component.

**Regressions,** found by a model acting as tester.

- A version that only added a `Map` field "stored other values": its default collection took a name, which shifted those of later watchers. A sample's allocator now counts collections separately, so contexts
  are still compared. If both versions create collections, in different numbers, and a type has changed, their names can still differ, so differing values count as uncompared.
  The test is `shadow_run_compares_contexts_although_the_new_version_creates_another_collection`. It was not run without the fix; the tester's script failed.
- 0.4's command line refused the new outcome `uncompared_state`. It is now `same` with a new field: `releases/client_of_release_0_4_reads_shadow_run`. `not_sampled` stays an outcome, which that
  command line reports as a protocol violation. Such a run must fail, and every outcome that 0.4 knows would pass it or state a false difference.
