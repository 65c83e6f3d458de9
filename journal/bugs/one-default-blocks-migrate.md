# `migrate` failed for one type under two wrappers

**Found by** a model acting as tester, on real processes.

**Symptom.** Two maps stored `Vec<Leg>` and `VecDeque<Leg>`, and `Leg` gained a collection. `migrate` failed with "several types named Vec<Leg>".

**Cause.** A regression from an [earlier fix](migration-by-another-type.md), which ran every Rust type of one entry name and allowed no syscall, even if all ran the same code.

**Fix.** The SDK skips a type that decodes through the same `#[data]` types as the first. The types of promises' values do not count.

`Box` and generic types [followed](boxed-default-blocks-migrate.md).

**Test.** `state/one_step_blocks_migrate`.
