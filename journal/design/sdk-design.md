# The shape of the SDK and the testkit

The choices in the first section were reasoned about, not measured.

## Choices

- **Named handlers, not `async`.** A suspended future is a memory layout of one build. A name and a typed context can be checked against
  the next module's manifest.
- **A call is a value.** `counter.increment(1)` builds a message, and `send`, `call` or `tail_call` finishes it. One generated method
  serves every mode, and `retry_on_upgrade` exists only on the type that idempotent methods return. An unplanned gain: building a call
  needs no kernel, so tests use the same typed clients, and the planned JSON interface of the testkit was dropped.
- **`component!` lists the kinds.** Finding them through the root's types would link every kind that a component merely calls.
- **Nested types are described by structure.** By name, a changed nested type would pass the upgrade check and fail at the first read.
  The cost is that a compatible nested change needs `compatible_since`.
- **A collection is a constant handle.** If it were created lazily, or a queue kept its indexes in the owner's record, a write through a
  copy from `Map::get` would be lost. So a queue keeps its front index in a second collection, and a push or a pop takes three syscalls.

## Faults found

- A collection added to an entry type as a `#[serde(default)]` field was created anew by each read of an old entry, so writes through it
  were lost: a test counted 1, 1 where 1, 2 was expected. A record whose decoding makes a syscall is now stored at once.
- Rejections kept their outermost eight causes. Re-raising an `Upgraded` often enough dropped it, which made an unknown outcome a definite
  failure. They now keep the innermost.
- The upgrade check accepted a field that lost its default, although older records lack it. It also ignored field changes while only
  records of older versions were live, which `compatible_since` decodes with the current fields. Both are refused now.
- The check for a skipped schema version was an associated constant, which `cargo check` never evaluated. Its compile-failure test found that.
- The testkit first counted each transmitted frame as a step. Retransmissions never end while a commit or a link is held, so four tests never
  became idle. Only slices and commits are steps now.
- Snapshots of compiler output listed unrelated trait implementations, which change with the compiler. The compile-failure test now matches a
  line number and a phrase.

## Do the tests detect kernel bugs?

Each bug was planted alone, against the 59 tests of `crates/testkit/tests`.

| Planted bug | Failing tests | Among them |
|---|---|---|
| A new leader keeps the epoch | 10 | `crash_at_every_step_of_an_upgrade_never_repeats_a_name` |
| A leader uses its epoch before it commits | 1 | `leaders_that_never_commit_their_epoch_issue_no_name` |
| A failed upgrade resets the name counter | 2 | `names_of_failed_upgrades_and_dry_runs_are_not_issued_again` |
| No rejection back-off | 1 | `endless_retry_loop_is_slowed_and_bystanders_are_not` |

One crash at every step does not detect the second bug, which needs two leaders in a row to lose their batches.

## Integer overflow

The guest profile inherited `release`, which wraps. In a trial escrow with 95 units, `self.available -= 1000` committed a balance of
18446744073709550711. Tests could not reveal it, because they run the same module. A trap rolls the delivery back, so checking is safe.

| Overflow checks | Fuel of a call that inserts into a map | Fuel of a call that subtracts |
|---|---|---|
| None | 25,263 | 13,674 |
| In every crate | 25,992 | 14,198 |
| In every crate but `vatwork-sdk` and `vatwork-abi` (chosen) | 25,263 | 13,679 |

The example and benchmark modules use the same settings as `vatwork build`.
