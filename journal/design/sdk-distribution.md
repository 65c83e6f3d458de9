# How a new project gets the SDK

## Problem

`vatwork new` must work where only the binary is installed. The SDK and the testkit are on no registry, and the repository has no public URL.

## Options

Only the last was built. The others were reasoned about.

| Option | Cost |
|---|---|
| A path to the checkout that built the binary | Fails for a tarball, and for `cargo install` once Cargo removes its checkout. |
| Sources installed beside the binary | `cargo install` copies only executables. |
| Embedded sources, written to the user's cache | The manifest holds an absolute path, so the project does not build for a colleague or in CI. |
| **Embedded sources, written to the project's `vendor/`** | 0.7 MB in the binary and in each project. |

The copy also makes the testkit's kernel the one that the same binary runs as a node. The project gets the workspace's lock file too, so a
new release of a dependency cannot break it.

`vatwork build` passes the profile and the stack size on Cargo's command line. In a generated `.cargo/config.toml`, setting `RUSTFLAGS`
would silently restore the 1 MiB stack, which every delivery then pays for.

## The first test run

The testkit needs Wasmtime and Cranelift. The template builds them unoptimised, without debug information or assertions. On 32 cores at a load
average near 100, with an empty target directory, the whole tutorial took 115 s and 292 s of CPU: 15 s for the first `vatwork build`, 86 s to
compile the test, 4.7 s to run it, and 2 s for the second build. An optimised profile was not measured.

CI keeps these artifacts in `target/tutorial`. It cannot use the workspace's, which have another profile and other features.
