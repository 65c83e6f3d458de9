# Three encodings that were read as something else

**Found by** models acting as testers, on real processes.

## A map arrived as a reference

A result held a reference and the map `{None: 0}`, and every client showed the map as that reference. A reference is encoded as `{null: slot_index}`, which only a reader
that knows the type can tell from such a map. The SDK now traps before it sends a value with more such encodings than references, so the delivery has no effect. Stored
records are always read with their type, and are not affected.

Writing the map with an indefinite length would have kept it sendable, but existing clients and modules take that form for a reference too, and would have stayed wrong.

Tests: `map_with_the_encoding_of_a_reference_is_not_sent` in `crates/abi/tests/codec.rs`, and `clients/map_with_none_key_becomes_reference`. Cost: one comparison for each encoded map key.

A later tester, also a model, found the same in the arguments of HTTP, the command line and Python. Their encoders now refuse such a map too (`connectors/argument_map_becomes_reference`).

## Tagged enums

`["Buy", {"quantity": 1, "limt": 5}]` was accepted for an enum with `#[serde(tag)]`, as an order without a limit: serde's buffer reads a struct from an array, and the
round-trip check compared only containers of one kind. It now refuses an array that is encoded again as a map.

With `tag` and `content`, a `u128` was refused if the content came first, because serde then buffers it. The decoder of arguments now presents the tag first.

Tests: `tagged_enum_is_read_from_a_map_in_any_order_and_not_from_an_array` in `crates/abi/tests/arguments.rs`, and `state/tagged_arguments`. Cost: an argument's struct of two fields is
scanned twice if they are in reverse order.

## A misspelt nested field for a module of 0.1: not fixed

Such a module ignores `limt` inside an argument. The decoder is compiled into the module, so only the kernel could refuse the field, and it cannot know which fields are wrong:

- The manifest of 0.1 does not list aliases, so a field that the inferred layout lacks may be one that the module reads.
- Under 0.1, a caller could send a later version's optional field to a callee that had not been upgraded. Refusing it would turn saved one-way messages into dead letters.

Either would break programs that are correct for 0.1. A second model checked this, and found it a choice, not an impossibility: refusing only a client's call, before it is saved,
would create no dead letter, but would still refuse an alias. A duplicate of the field would reveal an alias, because
only a known field is an error then, but that test would run the method for every other field. It was not built. Rebuilding the unchanged source fixes it. `known/misspelt_nested_field` remains an expected failure.
