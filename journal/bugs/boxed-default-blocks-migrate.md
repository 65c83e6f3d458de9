# `migrate` fails for one type under two boxed wrappers

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Two maps stored `Box<Vec<Leg>>` and `Box<VecDeque<Leg>>`, and `Leg` gained a collection. `migrate` failed with "several types named". A generic `#[data]` type instead of `Box` failed too.

**Cause.** The remainder of a [regression](one-default-blocks-migrate.md). `has_same_code` compares named types by their Rust type, and each instance of `Box` or of a generic type is another one.

**Fix.** Two different types count as the same code if neither has a step or a default of its own, and their parts are the same code. Inside a set's element or a map's key they must
be one type, because `Ord` is the author's too. A generic type with its own step or default function still counts as separate code for each instance, which it can be.

**Test.** `state/boxed_step_blocks_migrate`, also with `--generic`.
