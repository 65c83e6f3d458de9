# Separating a component's identity from its location

## Problem

A `ComponentId` contains the shard in which the component was born, and the kernel used that field as its address. In release 0.3,
up to 118 lines in 51 files compared or attached a shard ID. `From<ComponentId> for HolderId` dropped the shard silently: a
`HolderId` is unique only within one shard, so `component.into()` for another shard's component is the key of an unrelated local one.
Each caller had to remember the comparison. Some read the row first and compared afterwards.

Moving components between shards would have to change each of those lines, and would conflict with all other work in the kernel.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Add the birth shard to `HolderId` | Changes the keys of 41 of 78 tables, including the references | No: a conversion proportional to the whole state |
| A trait for everything that knows its shard | An import in each file, for two users besides `Kernel` | No |
| Methods of `Kernel` in one module, with free functions for code that has no `Kernel` | No change of encoding or behaviour | Chosen |

`location.rs` has the conversions. `find_local_holder` returns an `Option`, so the comparison and the conversion are one step, and the
`From` implementations are gone. The pins did not change, and the 519 kernel tests and 30 simulator tests passed.

## What remains for moves

- `HolderId::from_hosted` is the unchecked conversion. Its callers know the host, as after routing, or want the key in another
  shard, as a flow's destination does. A search for that name lists what a third kind of holder must revisit.
- The credit meter, the recount and the replacement planner have no `Kernel`, and use the free functions. A route table would have to be passed to them.
- A promise's and a session's shard are compared directly. Neither would move.
- The methods borrow the whole `Kernel`. Two call sites that hold a mutable borrow of a field still construct a `Sender` themselves.
