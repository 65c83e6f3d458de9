# The kernel keeps no field in place

## Problem

After a rollback, release 0.3 kept the fields that the module did not know *in place*: it decoded each record that a delivery had read and
written, and copied them from the old value to the new one. It could not see what the code had done, so it compared contents to detect moves, and trapped
if one was possible. By 0.3 this was restricted to the root and to handlers' contexts, and was still wrong there:

- `*self = Self::default()` in the rolled-back version left the field. After the next upgrade, a limit of 500 that had been reset was 500 again.
- A map whose only key is `None` has the encoding of a reference, so a delivery that rewrote one beside a kept field trapped.

## Options

| Option | Result |
|---|---|
| Detect a fresh root by its content | A reset and an edit that sets the same values write the same bytes. |
| Let `#[data]` add a hidden member to every struct | Breaks every struct literal and pattern. |
| Keep the root's fields in a thread-local of the SDK | The same guess, moved into the guest. |
| **Only `UnknownFields` carries fields** | Chosen. The field is part of the value, so Rust's own moves and assignments decide. |

It deletes 596 lines and their 178 lines of tests, the read set of every transaction, and the analysis of which types are movable.
A removed optional field now has the rule of a removed variant: accepted if no live record uses it.

## What was kept

A watcher's stamp also describes the *outcomes* that it awaits. If the new module ignores a field of an outcome, `migrate` must not give the watcher a
stamp that forgets it. The merge did that as a side effect, and the migration now does it directly.

## Components that have fields in place

Running them without the merge would drop the fields at the next write, so they are [suspended like old modules](old-modules.md). The test is
conservative: the stamps say that a live record *may* hold such a field, even if it is `None` everywhere. Reading the records to find out has no bound.

One trap: the check inherits a proof that a field is unused from the running module's own check, since that module cannot write it. A module that
kept fields in place never had such a proof, so its component inherits none.

## Cost

A root without the member needs a rebuild to be rolled back once a new field is used. `vatwork new` gives it one. A handler's parameter list
cannot have the member, so such a rollback waits for the contexts, or its source gains the parameter.
