# An upgrade changed the error that a tail call passes on

**Found by** a model, and reproduced on real processes.

**Symptom.** A method's tail call went to a callee with another error type after an upgrade. The upgrade was accepted, and callers could not decode the error.

**Cause.** Both versions declare `Reply<()>`, and their layouts are equal. The method's code chooses the callee at run time, possibly in a later handler or
from a stored reference, and `Resolver::reject` takes any error.

**Fixed** by [an error parameter](../design/forwarded-rejections.md). No comparison of types can see the change. Declaring `Result<Reply<T>, E>` does not help, because nothing ties `E` to the callee's error.
These designs were rejected at first:

- An error parameter on `Reply`, `Promise` and `Resolver` would break every program that makes a tail call to a method with a typed error.
- Refusing every upgrade of a method that returns a `Reply` would refuse most safe upgrades.

## A fix that was undone

`#[object]` declared the callees' error type as that of a method that names none. A macro knows no types, so it copied the body into a closure that was
never called, where each receiver of a tail call determined the type of a marker. That refused the reproduction's upgrade. A model then found these cases:

| Case | Effect | Cause |
|---|---|---|
| `#[cfg]` on an argument, an array element or a field of a pattern | Source that built with release 0.2 did not compile. | The marker's declaration took a condition that its use lacked. |
| `#![forbid(unused_must_use)]` with any tail call; `#![deny(..)]` with `#[allow(..)]` on the method | The same. | The copy needed its own `allow`, and lacked the method's attributes. |
| An added `info!("{self:?}")` | A safe upgrade was refused, and one that also changed the callee was accepted. | The macro could not rename `self` in a literal, so it declared no callee. |
| `Result<Reply<T>, E>`, which the manual advised | A changed callee was accepted. | The method's own type replaced those of its callees. |

By design it also missed helpers, handlers, closures, macros and the callee's own tail calls. Each case in the table could be patched, but the verdict would
still depend on how a body is spelt, and any construct that the copy mishandles breaks a build.

## Tests

`crates/sdk/tests/compile_errors/tail_calls.rs` has the changes that no longer compile.
`known/conditional_argument_breaks_build` and `known/log_line_changes_error_type` failed with that fix, and pass without it.
