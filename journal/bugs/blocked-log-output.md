# A full pipe on standard error stopped upgrades

**Found by** a model acting as tester, who filled the pipe of one node's log collector.

**Symptom.** `upgrade` timed out, while status said healthy.

**Cause.** Each thread wrote its own log records, so any thread that logged blocked for as long as the pipe was full.

**Fix.** Records go through a bounded queue to one thread. The excess is dropped and counted. An error, a restart and a normal exit wait
up to 1 s for the queue, so that the last records are kept; once such a wait has timed out, none waits until the output has caught up.

**Tests.** A unit test in `crates/node/src/monitoring/log_queue.rs`, and the reproduction `field/failed_log_sink`.

**Cost.** One thread. A node that gets SIGKILL can lose its last records below the level `error`.
