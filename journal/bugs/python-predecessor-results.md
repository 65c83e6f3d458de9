# A crashed Python process's results stay in its keyed session

**Found by** a model acting as tester, on real processes.

**Symptom.** Twelve processes each started 500 monitors and crashed. They filled a quota of 1 MiB.

**Cause.** The Python client discards only its own numbered results.

**Open, and not tried.** Discarding them at a takeover would also take the results of [calls in progress](python-reopen-discards-pending-result.md), and those that a Rust process can still fetch.
That process would conclude that a payment was not saved. `close()` frees them, and keeps the keys.
A fix needs the shard to store which owners' results no later process can read, and a request that exempts the calls in progress at the end of a `with` block.

**Test.** `connectors/python_takeover_keeps_results` is expected to fail.

**Fixed in 0.4.** The shard records the first number of an owner that has automatic cleanup, and a takeover by another such process frees its results. The client cannot decide that, since its
predecessor may be a manual session that will be resumed. A Python process that leaves its `with` block removes the record, because its calls in progress must still get their results.
