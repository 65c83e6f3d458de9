# Unknown fields: carried in the value, or kept in place

The kernel no longer keeps fields in place: see [why](fields-in-place.md).

## Problem

After a rollback, the old version rewrites records that hold fields of the later one. The kernel sees only the records before and after a delivery,
and first guessed from their content where each struct had gone. A test that runs the same statements in both versions
(`tests/state/scenarios/rolled_back_writes.rs`) refuted one rule after another:

| Rule tried | What was wrong with it |
|---|---|
| By path alone | `insert` of a new order over an old one inherited its fields, and a move to another key lost them. |
| A removal always ends the record | `remove`, change, `insert` under the same key is a usual update, and it trapped. |
| Match moved values by their bytes | Compatible modules order fields differently, so an unchanged move trapped. |
| By content wherever a value equals another's old one | A transfer between balances of 100 and 0, or adding 1 to 1 and 2, looks like a move. |
| By content if several fields differ | Settlement changes two amounts at once, and round amounts repeat: two accounts exchanged their holds. |
| The same, with evidence such as a removal or a changed text | 437 lines, and a table of seven rows in the manual. An exchange of values that differ in one field, and a mirrored `remove` and `insert`, still gave one value another's field. A queue's pop and push trapped. |
| Match the elements of a `Vec` by index or similarity | Changing the last element cannot be told from `pop` and `push`. |

No such rule can be exact: `update(|a| a.x += 1)` and `update(|a| *a = fresh)` make the same syscalls.

## Options

These were reasoned about. Only the last two were built.

| Option | Why not |
|---|---|
| `#[data]` adds a hidden field, as protobuf does | Every struct literal stops compiling, and a macro cannot rewrite code outside its item. |
| Identity by address, by padding bytes or by `Drop` | A move is a copy that calls nothing and need not keep padding. `Drop` forbids `Copy` and destructuring. |
| `get` returns a wrapper | It breaks released programs, and does not reach nested values. |
| Refuse the rollback of every struct without a visible member | Exact, but a canary that added one `Option` to a map's value could not be withdrawn once it had written an entry. |
| Refuse if the old module links `Map::remove` | Most do, and 0.1 modules cannot say. `get` and `insert` can still exchange values. |
| **A visible member, `UnknownFields`** | Chosen. It is exact, and costs a line in each literal. |
| **Otherwise, fields are like columns of a row** | Chosen. It is a definition and not a guess: a field never moves. |

The member is not part of the layout. So a refusal has a remedy even for an author who did not plan ahead: rebuild the old source with it.

## What the second rule cannot do

Overwriting a record that was read keeps its fields, even if the new value is fresh, or is another key's value after a change. A copy has none. That differs from
what the later version would do, and nothing in the syscalls shows it. Everything else that could separate a field from its value is stopped:

- **At the rollback,** if no key identifies the struct: it is in a sequence or a queue. One pass over the type graph finds those.
- **By a trap,** for moves between keys or paths, which cannot be foreseen. Content is now evidence only for a trap. So an unchanged move to a new key, which used to
  succeed, traps, and so does a transfer by `get` and `insert` after which one balance equals the other's former one.

Writing the oracle's swap showed that the canonical encoding took `Some(0)` for `None`, which would have hidden an exchange of the two.

## Carried fields

`#[serde(flatten)]` alone would do, but it buffers every field, and cannot read `u128`. So it is used only for writing. For reading, a filter around the derived
code takes the names that the struct does not list. It acts only in records: a field from a message would have a type that no upgrade has checked, and a callee refuses unknown arguments.

The kernel does not see these fields move, so it stamps every record that can hold the struct with the modules that declare them, and decodes nothing. If such a module
does not describe one of those records, the upgrade is refused. The first draft let `compatible_since` discard a field of such a struct: the struct would have kept it while the stamps forgot it.

| Fuel for a call that updates one entry of four fields | | Module |
|---|---|---|
| Without the flag that marks a record's codec | 18,986 | 143 kB |
| A plain struct | 19,088 | 143 kB |
| With `UnknownFields` | 20,335 | 152 kB |

## Tests

The generated histories now move, swap, copy, replace and rotate values and operate queues, against a model in which each value owns its fields. In seeds 300 to 307,
172 operations moved a carried field, with no trap; 44 on plain structs trapped; and none read a wrong value.

## Review

| Suspicion | Result |
|---|---|
| A carried field forges or leaks a reference | No. It holds the component's own local names, which the kernel checks like any others, and it is never sent. |
| `Trade { unknown: order.unknown, .. }` | It stored an order's fields in a trade, which no upgrade had checked. A trade that declared the same name became unreadable. The member now remembers its type, and stores nothing in another, as in the later version. |
| `BTreeMap<Option<K>, u64>` with the single key `None` has the encoding of a reference | Without its type, it trapped or had its number changed. The rollback is now refused. |
| Two updates that each look up a price | The lookup made them count as other writes, so mirrored balances trapped. Only reads of the same schema count now, since the struct is stored under no other. |
| A transfer by two `get`s and two `insert`s | It still traps if the balances end up exchanged, because a swap makes the same syscalls. So does removing one order and inserting another. |

## A struct at two paths

We first refused that rollback too. The audit's `added-fields` scenarios then failed: their `Profile` is stored both in accounts and in the root, and never moved. Giving it the member would have changed the test's
workload, and an additive change has to be reversible. So such fields now stay in place as well, and the trap covers moves between paths. That took two changes: records that keep no fields are examined as
destinations, and only updates under one schema count as separate, since `update(|entry| swap(entry, &mut self.best))` updates the root too. The cost is that moving an order from `open` to `closed` traps
after the rollback, where it was refused before it. The member avoids both. A further audit scenario runs the same workload with it.

Review found that an inferred layout has a type of its own at each path, so a 0.1 module's moves went undetected; its rollback is still refused. A transient destination is not examined, and counts as a copy.
Records of other schemas are now decoded too, so a `BTreeMap` whose only entry is `None` with an integer [traps there](../bugs/none-key-after-rollback.md).
