# The testkit does not limit CPU time

- **Found by:** a model acting as a tester.
- **How it showed:** A `start` within its fuel but over 150 ms of CPU time passed in the testkit, and every cluster refused it.
- **Cause:** The testkit's thread clock is constant.
- **Fix:** None. A real clock would make a test depend on its machine, and the testkit guarantees the same result on every run. The cluster's refusal changes nothing, and a dry run shows it.
- **Test:** `connectors/testkit_ignores_cpu_limit`, which is expected to fail.
- **Cost:** None.
