# `migrate` failed for one type under two wrappers

**Found by** a model acting as tester, on real processes.

**Symptom.** Two maps stored `Vec<Leg>` and `VecDeque<Leg>`, and `Leg` gained a collection. `migrate` failed with "several types named Vec<Leg>".

**Cause.** A regression from an [earlier fix](migration-by-another-type.md), which ran every Rust type of one entry name and allowed no syscall, even if all ran the same code.

**Fix.** The SDK skips a type that decodes through the same `#[data]` types as the first. The types of promises' values do not count.

**Limit.** Two instances of a generic `#[data]` type or of `Box`, as in `Box<Vec<Leg>>` and `Box<VecDeque<Leg>>`, still count as separate code. Their entries migrate by reading.

**Test.** `state/one_step_blocks_migrate`.
