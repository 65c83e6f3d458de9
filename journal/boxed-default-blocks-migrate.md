# `migrate` fails for one type under two boxed wrappers

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Two maps stored `Box<Vec<Leg>>` and `Box<VecDeque<Leg>>`, and `Leg` gained a collection. `migrate` failed with "several types named". A generic `#[data]` type instead of `Box` failed too.

**Cause.** The remainder of a [regression](one-default-blocks-migrate.md). `has_same_code` compares named types by their Rust type, and each instance of `Box` or of a generic type is another one.

**Open.** No fix was attempted. `Box` has no code of its own, so its content could be compared instead.

**Test.** `state/boxed_step_blocks_migrate`, also with `--generic`. Both are expected failures.
