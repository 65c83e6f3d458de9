# Upgrading to and from modules that declare no layouts

Upgrades *to* such modules are now refused: see [why](old-modules.md).

## Problem

A module from the SDK of release 0.1 hides its previous types, the Rust names of its keys' variants, its handlers' outcomes and the versions of nested types.
The kernel warned, and accepted. With all five versions built by that SDK, 10 of the 24 generated histories of seeds 200 and 201 failed
(`VATWORK_RELEASED_VERSION_COUNT=5`): 4 by a step that could not read its records, 1 by a renamed key, 3 by an outcome, 1 by a nested step, and 1 by a needless refusal.

## Options

| Option | Why not |
|---|---|
| Refuse every 0.1 module that reads an older version | Exact, but the released ledger's own upgrade from version 1 to 2 is such a one. |
| Refuse it only if the stored type has an optional field | A step can also misname a required field and make it optional. |
| Refuse every upgrade from 0.1 with pending watchers | Monitors never end, so there would be no way forward: even the rebuilt source could not be proved equal. |
| A flag by which the operator vouches for the types | Every upgrade would need it, and a 0.1 component that upgrades others cannot pass it. |
| Search the module's data for field names | The name usually occurs in the current type too. |
| **Run the step on synthetic records** | Chosen for previous types. |
| **Refuse a 0.1 module that the component has never run** | Chosen for keys and outcomes, where a rebuild gives the kernel something to compare. |

The test needs no valid record, which could not be built for references. Serde stops at the first error, and reports a duplicate field only if it knows the name. So a
step reads the field `f` exactly if `{f: null, f: null}` and `{}` have different outcomes. Scalars are tried with their extreme values. The runs make no syscall, and count toward the
check's budget, about 25 ms. The kernel's random guest was the first casualty: it saw a trap in a run for a struct without fields, which is now skipped.

## Result

The same seeds, with a walk that has since gained operations, now fail in 6 histories: 3 by an outcome, 1 by a nested step, and 2 by a refusal that the generator takes for needless.
No step and no key fails.

Outcomes cannot be tested in this way: the SDK turns a mismatch into a value for the handler, so nothing observable tells it from another result. A nested step never ran under any SDK, and the value reads as it was written.
The manual lists what stays unchecked, and so says to rebuild first and change types later.

## Review

The runs have no effect, but their 25 ms were an estimate from fuel. A slice ends only after its last bulk instruction, and a run that grows memory needs a new instance, so by reading, a module
could hold the shard for 2,000 slices of several milliseconds. That was not measured. The runs now also end after 100 ms of CPU time.

A tuple or map key that holds a reference before the tested part has no sample, so such a step is refused although it is correct. The remedy is the usual rebuild.
