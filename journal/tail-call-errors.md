# An upgrade changed the error that a tail call passes on

**Found by** a model, and reproduced on real processes.

**Symptom.** A method's tail call went to a callee with another error type after an upgrade. The upgrade was accepted, and callers could not decode the error.

**Cause.** Both versions declare `Reply<()>`, and their layouts are equal. The method's code chooses the callee at run time, possibly in a later handler or
from a stored reference, and `Resolver::reject` takes any error.

**Open.** No comparison of types can see the change. These designs were considered and not built:

- An error parameter on `Reply`, `Promise` and `Resolver` would break every program that makes a tail call to a method with a typed error.
- A macro that searches a method's body for tail calls misses helpers, handlers and other components.
- Refusing every upgrade of a method that returns a `Reply` would refuse most safe upgrades.

The reproduction `known/tail_call_changes_error_type` is an expected failure.
