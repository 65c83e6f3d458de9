# A backup's slow read aborted the node

**Found by** a model acting as tester, which paused a continuous backup and kept the nodes' reading threads off the CPU.

**Symptom.** SIGABRT with `readers hold the lock`. Replicas release their segments at the same time, so in one run two of three nodes aborted in the same millisecond.

**Cause.** `find_entry` was added for the change feed. It clones the segment's `Arc` and reads outside the index's lock, so that a slow read delays no commit.
The log's writer still unwrapped that `Arc` when it released the segment, on the strength of a comment that was no longer true.

**Fix.** The writer hands the `Arc` itself to the allocator, which needs only the segment's name and size. Nothing unwraps it, so a further reader cannot bring the fault back.
A reader of a file that has been reused gets a checksum mismatch, looks the entry up again, and finds its new location or none. No other code unwraps an `Arc` that a thread can hold.

**Rejected.** Reading under the lock again: every commit would wait for a backup's cold read.

**Test.** `segment_is_released_while_other_threads_find_its_entry` in `crates/storage/tests/segmented_log.rs`. Without the fix the writer panicked, and the test failed.

**Cost.** None.
