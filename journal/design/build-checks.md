# The build states what the kernel used to infer

## Problem

**Overflow.** Release 0.3 made the module overflow one integer, and refused it unless that trapped. This proves the setting of one crate. With plain Cargo and
a profile override, a dependency wrapped: withdrawing 1 from 0 committed 18,446,744,073,709,551,615.

**Defaults.** An idle record that lacks a field reads its default, so an upgrade must not change that. Release 0.3 ran each default at three fake times. Samples can
prove that two functions differ and never that they are equal, so an unchanged default was refused. The way out was `--allow-removed-methods`, which someone who passed it
for a removed method also applied to every such default.

## Decision

`vatwork build` already reads each crate's profile from Cargo's messages. It now appends an empty custom section, and the engine requires it.
A default must be a constant or an empty collection: the engine evaluates it once, without an environment, and refuses the module if that traps.

Both rules apply to modules that export `vatwork_needs_build_checks`, as the 0.4 SDK's do.

| Who is checked | Result |
|---|---|
| Every Rust module, in the engine | Stops every deployed 0.3 component. |
| Every Rust module, at the upload | The first plan. The registry does not compile modules, so only the command line could check, and gRPC uploads would pass. It would also refuse the 0.3 files that `vatwork build` had checked, which is what a rollback from `releases/` uploads. |
| **Modules that ask for it, in the engine** | Chosen. One check covers every client and the testkit. |

An environment variable that the `component!` macro reads would need no appended section. But a build that fails the check would leave a marked artifact in Cargo's directory.

The probe of one overflow stays, because `RUSTFLAGS` overrides the profile without showing in Cargo's messages.

## What remains

- A module of the 0.3 SDK from plain Cargo can still have a wrapping dependency. It cannot be told from one that `vatwork build` made.
- Such a module's varying defaults are unknown, and stored samples are read as "not constant".

Three kinds of constant default at first [stayed unknown](../bugs/confirmed-constant-defaults.md).
