# The body codec: cbor4ii's items under our own serde adapter

## Problem

Bodies are written by Rust components, by the kernel's services and by the JSON transcoder, and an author has to understand why one
was refused. The first codec was `cbor4ii::serde`. Seven small inputs, decoded with it and with `ciborium`:

| Input | cbor4ii 1.2.5 | ciborium 0.2 |
|---|---|---|
| `null` as `()`, which services return | error | accepted |
| `2` as `f64`, as JSON sends it | error | error |
| A 64-bit float as `f32` | error | accepted |
| 1 with a two-byte argument, as `u8` | error | accepted |
| Trailing bytes | accepted | accepted |
| `[{"Unit": 7}, 1]` as `(Enum, u8)` | **`(Unit, 7)`** | **`(Unit, 7)`** |
| `{"amount": "x"}` | `Core(Mismatch { name: "u64", found: 97 })` | `Semantic(None, "invalid type: string, expected integer")` |

The sixth row is a wrong answer from both, and neither names the field in the last. cbor4ii also encodes `Some(None)` as `null`, which
reads back as `None`.

## Options

| Option | Counter: code bytes | Fuel per `increment` |
|---|---|---|
| Own serde adapter, own CBOR headers | 104,031 | 9,447 |
| Own serde adapter over `cbor4ii::core` (chosen) | 106,236 | 9,301 |

The first was built on the guess that a library's item API would be slower. It is not: three alternating runs took 4.3-4.6 µs and
4.4-4.9 µs a delivery on a busy machine. So the library reads and writes the items, as it does for the JSON transcoder.

`ciborium` with `serde_path_to_error` was only reasoned about. It keeps rows 2, 5 and 6.

The adapter refuses rows 5 and 6 and `Some(None)`, reports `legs[1].amount: invalid type: string, expected u64`, and applies one nesting
limit to encoding and decoding, so that no record can be written and then not read.
