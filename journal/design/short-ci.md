# Shortening CI without dropping a test

## Problem

In release 0.3, `.ci/run` took 36 to 57 minutes on 32 cores, and printed no times. It runs in a fresh clone, so `target/` never helped.
Reading it showed where the time went:

- RocksDB was compiled at least four times: for the tests, Clippy, two profile-guided builds and the old releases.
  A clean release build costs 62 CPU-minutes.
- Its three phases ran in series, as did the six steps of `make test`.
- Ten module builders each compiled the SDK, some once for every module, and six drivers each compiled the client.
  In a sample of 52 reproductions, the ten that compiled dependencies used 75% of the CPU time.
- The reproductions mostly wait, but each was given two cores.

The goal was 15 minutes with warm caches and 25 with cold ones, with every limit, workload and seed unchanged.

## Changes

The measurements are from a 32-core machine with a load average of 100 to 250, so only CPU times are reliable. Estimates are marked.

| Change | Gain by itself |
|---|---|
| RocksDB is compiled once, and cached by version and flags | At least three of four compilations with a cold cache, and all with a warm one |
| Profile-guided builds move to `.ci/full` | One release build, and a training run, on the critical path |
| Old releases are cached by commit | Two release builds, and a third for 0.3 |
| The large model checks are cached by their sources | 32 CPU-minutes, unless the model changes. They use no production code, which the script checks |
| Third-party crates are cached | One driver in a new directory: 229 CPU-seconds without it, 27 with it. Restoring 1.5 GB takes 2 s |
| Drivers share a target directory, and are built first | Three builds of dependencies instead of six: 11.7 CPU-minutes in all, now outside every timeout |
| One module builder copies a project whose SDK is compiled | The SDK is compiled once for each binary. A module takes seconds, and waits for no other |
| Expected failures move to `.ci/full` | 75 of 577 scripts. They could not fail a run |
| Scripts start longest first, and reserve their recorded cores | 501 scripts take 188 minutes in series, and 88 CPU-minutes: 12 minutes at 16 jobs, and an estimated 5.5 at about 34 |
| The audit starts longest first, with 8 jobs instead of 5 | A scenario uses about one core, not six. The longest takes 344 s, which is now about the stage's time (estimated) |
| The three branches overlap | The run is bounded by its CPU time, or by the release build plus the audit |

Builds and simulations run at a lower priority than real clusters, instead of before them.

## Result

A fresh clone of `0dcb847c` took 770 s on 32 cores with warm caches. The builds ended after 190 s, and the longest stage was the simulated tests, at 520 s.
Beside other work, an earlier commit took 1,097 s. A whole run with cold caches was not timed.

## Options that lost

- **Exporting `ROCKSDB_LIB_DIR` from the Makefile.** Cargo reruns the build script when the variable changes, so each plain
  `cargo test` after a `make` would compile RocksDB again. An optional, ignored Cargo configuration file applies to both.
- **Keeping all of `target/` in the cache.** Cargo judges a workspace crate by modification times. A checkout that is older than
  the cached output would test another commit's code. Third-party crates are identified by version and flags, so only they are kept.
- **sccache.** Not tried. It does not cache build scripts or procedural macros.
- **Prebuilding every module.** Scripts compute their features at run time, so the list would be another file to maintain. The CPU time
  is the same, and a module of the current SDK cannot be cached across commits, because the binary under test builds it.
- **Reserved cores for latency verdicts.** They would still share the disk's syncs, and be idle for most of the run. The 13 scripts
  instead run last, on the otherwise idle machine. The longest takes 55 s.

## Flaky tests

- `async_clients/*` compiled their driver inside the scenario's 170 s, and one had failed that way. It is now compiled first.
- `wait_until_leading` allowed 120 s, while each starvation of a node postpones its leadership by 90 s. A longer timeout would hide a
  slow failback, and an immediate restart would stop testing the original process. So the 120 s remain. If they pass, and a leader has
  logged the postponement, the node is restarted. Otherwise the test fails as before.
- `known/failover_ends_backlog_wait` waited 90 s for separate leaders, and failed for the same cause in the one full run. Its set-up now restarts a starved node.
- The guess that many of the 73 long sleeps await a condition was wrong. Nearly all are the duration of a fault, or a window in which
  something must not happen, where a slow machine cannot cause a failure. One preceded an assertion about a membership change, and now polls.

## Mistakes

- The first test of the dependency cache recompiled everything. It had used the host's compiler, and the reproductions use the guest toolchain.
- Three scripts treat a compile error as a result, and caught the exception of their own builder. The full run found one, and a search the others.
- Overlapping builds rewrote `target/components/` in place while tests could read it. Modules are now renamed into place.

## Details as of 0.4

The caches in `$XDG_CACHE_HOME/vatwork`:

| Directory | Contents | Key |
|---|---|---|
| `rocksdb` | The static library | Its version, flags and compiler |
| `releases` | The binaries of earlier releases | The commit |
| `model-checks` | A record that the large model checks passed | Their sources, dependencies and compiler |
| `dependencies` | Compiled third-party crates, about 6 GB, for `.ci/run` in a new checkout | Their versions, the profiles and the compiler |
