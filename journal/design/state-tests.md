# Testing that upgrades keep values: generated source against a model

## Problem

The upgrade check compares descriptions of types. Its faults came from descriptions that differed from what serde and the key encoding
really do, so a test that builds descriptions by hand, or shares code with the check, would miss them. `crates/testkit/tests/state` was
therefore written from the promise and the manual, before the new check existed, and uses only the SDK and the testkit.

## Design

| Question | Chosen | Instead of |
|---|---|---|
| Where types come from | Generated Rust source, compiled with the real macros | Synthetic manifests, which skip the macros and serde |
| Compile time | 12 histories share each version's module, as separate kinds. A component creates records of one, so the others cannot affect its verdict. The root is always live, so its histories have their own modules. | A module for each version of each history |
| Compiler | Cargo builds the SDK once; then `rustc` without optimization | Cargo for each module, whose lock serializes the tests |
| Observing a value | Generated code converts it to a list of integers | A serialized result, which would hide a swapped key or a misread variant, and would change the methods in each version |
| Checking after every step | The method returns the value as an error, so the delivery is rolled back | An ordinary read, which migrates the record and leaves no old layout to test |
| Refusing everything | Each mutation is marked reversible, forward or unknown, and a move across marked ones must be accepted | Counting acceptances |

The model gives each field an identity that outlives its name, and keeps fields that the running version lacks. Two things are left out because no
check could decide them: exchanging two positional fields of one type, and a field that is removed and returns under another name.

One seed is 12 histories of 5 versions, with 6 walks of 40 steps each. It took 14 s, and 61 s of CPU time, on a busy machine.

## Results

On the check that compared two manifests, all 16 original scenarios failed, and so did 34 of the first 48 histories: 20 with a changed, lost or unreadable value,
and 14 with a safe change refused.

About 1,000 histories on successive versions of the new check found these. All are fixed.

| Found by | Fault |
|---|---|
| The first histories | The kernel panicked in `start` if a module that had never run lacked a stored optional field. |
| A scenario | After a rollback, removing an entry, changing it and inserting it under the same key trapped. |
| 9 of 576 histories | Moving an unchanged entry trapped if a compatible version had written it, because bytes were compared. |
| 8 of 576 | Returning from the oldest version to an intermediate one was refused as a rename. |
| 1 of 288 | The first fix of that accepted a path that hid a renamed field. |
| 1 of 576 | `migrate` forgot the outcome type that a pending watcher's counterparty sends. |
| Reading the code | Values that exchanged places kept each other's unknown fields. |

One failure was the model's: it assumed that `migrate` rewrites only records of an old version number, and it rewrites every old layout.

The default seeds found only the first. The wrong values have scenarios now, but the two false refusals need more seeds. After changing the check, run a few dozen seeds.

## Modules built with the released SDK

The scenarios use stored modules, so that they need no second SDK. Histories can use that SDK too, and then fail where its manifest says too little, which
is why they do not by default. In 180 histories whose first version it built, 15 changed a handler's outcome type unnoticed, and one had a nested step that was not applied. With two
such versions, a false `compatible_since` and a renamed key variant also pass, because they look like a migration step and like no change.
