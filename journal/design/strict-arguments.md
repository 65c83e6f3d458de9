# Strict arguments: the decoder refuses what the type would lose

## Problem

Only the outermost map of arguments refused unknown fields. `{"order": {"quantity": 10, "limit_prise": 99}}` placed an order without a
limit, a repeated JSON key kept its last value, and `Admin.upgrade` with `{"dryRun": true}` committed. Looking for other input that is
dropped, overridden or coerced found these:

| Where | Input | Got |
|---|---|---|
| Any arguments | A repeated set element; the map keys `"7"`, `"07"` and `7`; one reference under two slot indexes | Merged |
| | `1e39` or `16777217` as `f32`; 2⁵³ + 1 as `f64` | Infinity, or a rounded amount |
| `Admin` | `migrate`, `suspend` or `resume` with `{"dry_run": true}` | It ran: the arguments were never decoded |
| HTTP | `?dry_run=true`; two `Idempotency-Key` headers; a body on `import` or `watch`; an array as the body of `POST /v1/sessions` | Ignored, or read by position |
| gRPC | An unknown field in `control_json` or `query_json` | Ignored |
| Command line, SDK | A repeated `--label` key, seed ID or name in `arguments!` | The last value |

About 140 variants of JSON arguments and of the three TOML files (encodings, line ends, byte order marks, numbers as text, extra keys)
found nothing more: each was read correctly or refused with its cause.

## Options

One type is both an argument and stored state, and stored state must tolerate unknown fields. So strictness belongs to the call of the
decoder, and not to the type.

| Option | Why not |
|---|---|
| `deny_unknown_fields` in `#[data]` | It applies to stored values and results too, refuses `null`, and misses maps and sets. |
| The kernel checks bodies against the manifest | It would parse every body on the shard's thread, and the released manifest omits `alias`. |
| Encode the decoded value again, and compare | It sees everything, but doubles the cost of every call, and `alias` and `skip_serializing_if` look like losses. |
| A strict mode of the decoder, with the comparison where it cannot see (chosen) | |

A derived struct skips an unknown field with `deserialize_ignored_any`, so refusing there costs nothing until it happens. Serde has no set
in its data model; the decoder recognizes `BTreeSet` and `BTreeMap` by `type_name`, which the compiler folds, and tests pin that.

The decoder cannot see inside values that serde buffers (`tag`), nor compare keys such as structs, whose equality depends on defaults, aliases
and the author's `Ord`. A first design normalized such keys by dropping their null fields. That refuses `{"a": null}` beside `{}` in a set of maps, and was
discarded. Only for these two cases, the value is encoded again and compared with the input. Each difference is confirmed by decoding an edited input:
a field is unknown if replacing its value changes nothing, and a container merges if doubling its contents changes nothing.

## Cost

Fuel for one delivery, with the released SDK and with this one:

| Argument | Before | After | First version |
|---|---|---|---|
| `u64` | 9,676 | 9,768 | |
| `Vec` of 100 structs | 124,382 | 125,760 | |
| An enum with `tag` | 12,544 | 14,694 | |
| `BTreeMap<String, u64>` of 100 | 274,359 | 343,531 | 423,502 |
| `BTreeSet<u64>` of 100, sorted | 80,896 | 119,083 | 163,728 |
| The same, reversed | 59,639 | 127,499 | 306,898 |

The first version read keys as tokens and collected them in a `BTreeMap`. Now it reads raw heads, and sorts only if the keys are out of order. A
binary heap was tried in place of `sort_unstable` to save code: the size was the same, and the reversed set cost 191,966.

The counter's `increment` took 2.1 to 2.3 µs before and after, in three alternating runs on a busy machine. The first version grew the example and test modules by 3 to
9%, mostly because argument types now link `Serialize`. A module with a map, a set and a tagged enum among its parameters grew from 134 to 171 KB.

## Modules built with the released SDK

Their decoder cannot change. The JSON transcoder refuses a repeated key for them, and the kernel's services are strict for every caller. They
still ignore unknown nested fields until they are rebuilt. The kernel could find such a field from the manifest's type descriptions, but
could not tell it from an `alias`, and would refuse calls that work today.
