# Checking upgrades against the layouts of live records

## Problem

The kernel compared the running manifest with the new one, by type name, and only where the schema versions were equal. On real processes:

| Upgrade | Result |
|---|---|
| A `previous` type with a misnamed `Option` field | 500 read as `None`, and the record was overwritten. |
| A step that multiplies `Amount` by 100, with `Amount` in a map, the root and a `Vec` | 500, 5 and 5. |
| Add a field, raise the version with `compatible_since`, roll back two versions | The next write dropped the field. |
| Swap the fields of a key, or rename its variant | A debt was reversed; an entry vanished. |
| Add an `Option` field, then roll back | Refused, although nothing was written. |

These have three causes. A version number says nothing about a layout. A type name was not the encoding: keys are positional, and the names left out
previous types, nested versions and outcomes. And a reader could only drop a field that it did not know.

## Which layout does a record have?

The options in this entry were reasoned about, except where a number or a test is given.

| Option | Why not |
|---|---|
| Scan the records in the upgrade | The pause would grow with the state. |
| Remember every layout of a version until that version has no records | Adding a variant could never be rolled back, even with nothing written, and no old layout would ever be forgotten. |
| A layout field in each record | A conversion of every stored row, and more bytes in each. |
| **A stamp in place of the stored version** | Chosen. |

A stamp is a number that a small table of the component maps to a version and to the modules whose layouts the record may have. The live counts were
already kept by that field, so they count stamps without a change, and a store of format version 1 is the case where each stamp equals its version.
Its layouts come from the upgrade history: the newest module with that version, and the earlier ones that it could read.

A stamp names a set of modules for two reasons. A record with preserved fields has two writers. And a module that adds a key variant can insert such
keys without rewriting the record that holds the collection.

## Who preserves unknown fields?

[Unknown fields](unknown-fields.md) has that decision, and [modules without layouts](undeclared-layouts.md) what is checked for release 0.1.

## Other choices

- **A nested step is refused, not run.** Running it needs the nested version at decode time, which serde's derived code has no way to receive.
- **Removing and adding a field at once is refused.** Preservation made a mistaken rename legal: the value was kept, and read as `None`.
  The first rule compared the stored layout with the new one, and refused valid histories. It now asks whether the running module knows the removed field.
- **`untagged` and `flatten` do not compile.** A decodability check of each variant against the earlier ones could admit some `untagged` enums. It was left out as
  a second, subtler comparison.
- **Type names stay in the manifest.** Their text is ambiguous: `side: Buy | Sell #[rename_all=..]` does not say whose option that is. So the parser is only a
  best effort, and equal texts override it, which is what guarantees that the same source is accepted across SDKs.
- **An error type is compared like a result.** `E` need not be data, so the macro selects its description by method resolution. `Error` is described as `AnyValue`, which may
  become any type, since no caller could rely on it. A method may start or cease to return errors, because any call can be rejected. Errors that pass through a tail call are [not described](../bugs/tail-call-errors.md).
- **The root is read in the check,** because `start` rewrites it at once and would otherwise make every added variant irreversible.
- **A module without layouts may still write an older version.** Forbidding it looked free, but the ABI allowed it and three kernel tests did it.

## Cost

| | Before | After |
|---|---|---|
| Instructions for a call in the kernel's `call` benchmark, with its driver (Callgrind, 128,000 calls) | 49,500 | 49,900 |
| Instructions for a spawn in that benchmark | 169,000 | 212,000 |
| `counter_v1.wasm` | 120 kB | 152 kB |
| `settlement_hub_v1.wasm` | 388 kB | 445 kB |

A call pays for one more cached row, the component's stamps. Its log bytes are unchanged. The merge of unknown fields runs only after a rollback, and was not timed.

The check of the settlement hub took 2,900 of the 524,288 permitted steps, and a median of 0.4 ms in a development build on an overloaded machine;
a contract's took 0.2 ms. That was before the check stopped repeating comparisons. Each pair of types is visited once, so 10,000 nested pairs with 2¹⁰⁰⁰⁰ paths take under
30,000 steps. Two cycles of coprime lengths have quadratically many pairs, and exhaust the budget.

## Review

The review's findings about rolled-back writes are in [unknown fields](unknown-fields.md).

Of 31 further type changes, one changed a value unasked: an omitted empty `Vec` that became a newtype read as the newtype's `Default`.
Reading the parser found two quadratic scans, and layouts 60 times as large as their text.

Wrong guesses: that a handler's context is positional, so that swapped parameters would go unnoticed (it is a struct); that `Some(None)` is stored as `None`
(the encoder refuses it); that preserved fields escape the quota or the reference counts (both run after the merge).
