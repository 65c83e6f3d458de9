# A module from plain `cargo build` committed wrapped integers

**Found by** a model that read the manual, and reproduced on real processes.

**Symptom.** In a project from `vatwork new`, built with `cargo build --release`, withdrawing 1 from 0 committed a balance of 18446744073709551615.

**Cause.** Only `vatwork build` turned `overflow-checks` on, and nothing told such a module from a checked one.

**Fix.** The template's release profile has the setting. For other projects, `component!` exports `vatwork_check_overflow`, which is compiled in the author's crate and
overflows. The engine refuses a module in which it does not trap.

A compile-time check is not possible: `cfg(overflow_checks)` is unstable, Cargo does not pass the setting to build scripts, and a constant that overflows fails only if
the checks are *on*. A module from an earlier SDK has no such export, and keeps running.

**Failed attempt.** An earlier SDK's module cannot be classified by the text of the overflow panic. The checked builds of `counter_v1.wasm` in
`formats/` lack it, because the text is linked only if the author's code has an operation that can overflow.

**Second failed attempt.** `vatwork build` has always set both the checks and a stack of 64 KiB. So the command line refused an earlier SDK's file that had
rustc's default stack and lacked that text. This was wrong in both directions: a plain build below a `.cargo/config.toml` with the stack's flag was accepted and
wrapped, and the checked `counter_v1.wasm` in `formats/` has the default stack. It was not kept.

**Dependencies.** A project's override for one package took precedence over the settings of `vatwork build` too. That command now reads each crate's profile
from Cargo's report, and refuses an unchecked one.

**Open.** With plain Cargo, nothing in the module shows such an override: an unchecked `-` compiles to the same instruction as `wrapping_sub`, and Cargo tells
no crate the profile of another. Only refusing every build but `vatwork build` would close that.

**Tests.** `module_without_overflow_checks_is_refused` in `crates/testkit/tests/state/scenarios.rs`, and the reproductions `known/cargo_build_wraps_overflow`
and `known/dependency_wraps_overflow --vatwork-build`. Without that flag it is an expected failure, like `known/module_of_sdk_0_2_wraps_overflow`.

**Cost.** One more instantiation when a module is compiled.
