# An upgrade changed the error that a tail call passes on

**Found by** a model, and reproduced on real processes.

**Symptom.** A method's tail call went to a callee with another error type after an upgrade. The upgrade was accepted, and callers could not decode the error.

**Cause.** Both versions declare `Reply<()>`, and their layouts are equal. The method's code chooses the callee at run time, possibly in a later handler or
from a stored reference, and `Resolver::reject` takes any error.

**Fix.** `#[object]` declares the callees' error type as that of a method that names none. A macro knows no types, so it copies the body into a closure that
is never called, where each receiver of a tail call determines the type of a marker. The copy follows a `loop {}`, because unreachable code is not borrow-checked.
The layouts and the kernel's comparison are unchanged.

**Cost.** Such a body is type-checked twice. An upgrade that ceases to pass the error on is refused if the method then returns the default `Error`, and so is a
rollback to an earlier SDK's build of such a method; `--allow-removed-methods` confirms both.

**Open.** The search does not reach helpers, handlers, closures, macros, the callee's own tail calls, or a body that defines a type or an `impl`. A method has one
error layout, so several types count as untyped. In general the callee is chosen at run time. These designs were considered and not built:

- An error parameter on `Reply`, `Promise` and `Resolver` would break every program that makes a tail call to a method with a typed error.
- Refusing every upgrade of a method that returns a `Reply` would refuse most safe upgrades.

**Tests.** `error_type_that_a_tail_call_passes_on_is_checked`, and `known/tail_call_changes_error_type`, whose `--helper` is an expected failure.
