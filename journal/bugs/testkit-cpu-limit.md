# The testkit did not limit CPU time

- **Found by:** a model acting as a tester.
- **How it showed:** A `start` within its fuel but over 150 ms of CPU time passed in the testkit, and every cluster refused it.
- **Cause:** The testkit's thread clock was constant.
- **Fix:** The clock counts the guest's slices that make no syscall. The thread's whole CPU time would refuse starts that a node accepts, because a project's tests run an unoptimized kernel. Syscalls have their own limit.
- **Test:** `connectors/testkit_ignores_cpu_limit`.
- **Cost:** A test whose `start` computes for about 150 ms now depends on its machine, as that upgrade does. `TestCluster::with_cpu_clock` takes a constant clock.
