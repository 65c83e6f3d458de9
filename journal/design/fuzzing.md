# Fuzzing

`crates/fuzz` has thirteen targets. `scripts/fuzz TARGET` runs one under libFuzzer, and the ordinary tests run all of them
on seeded mutations. They share one binary, and need neither Wasmtime nor RocksDB, nor a nightly toolchain.

Random bytes rarely get past a decoder, so each target starts from samples that the production code generates. The
stateful ones read their input as a script instead.

| Target | Oracle besides "no panic" | Time | Inputs | Found |
|---|---|---|---|---|
| `syscalls`: guests and a client with stale, foreign and forged names, upgrades and failovers | the reference auditor | 8 min | 34,000 | |
| `replication`: three replicas, with messages corrupted in transit, restarts and wipes | | 8 min | 68,000 | |
| `peer_packet`: one packet to a running host | | 8 min | 246,000 | |
| `kernel_frame` | | 1 min | 25,000 | 1 |
| `kernel_frame`, once it delivered items too | | 1 min | 47,000 | |
| `channel_items`: false items among true ones | | 10 min | 21,000 | |
| `log_record`: a replica opens a corrupted log and joins its group | | 1 min | 57,000 | 1 |
| `backup` | | 1 min | 1.7 M | 1 |
| `manifest`, then an upgrade to it | the reference auditor | 1 min | 457,000 | |
| `history`, then the checker | | 1 min | 1.2 M | |
| `json`, `client_frame`, `write_set` | round trip | 1 min each | 1.3 to 2 M each | |
| `cbor` | round trip | 1 min | 959,000 | |

## Findings

All three came from the seeded tests, before any coverage guidance.

- A stored entry with a malformed write set stopped the node when it was applied, at every start. It is now a damaged
  store, which the node replaces.
- A malformed channel row in a backup stopped the command. It is now an error.
- A well-formed channel item that names a promise which the receiver does not have stops the kernel. It is now refused; see
  [false channel items](false-channel-items.md).

libFuzzer added one wrong oracle: a body nested 65 deep is rendered as JSON, although parsing refuses it.

We wrote the validation of replication messages from reading the code, before the fuzzer existed, and expected the fuzzer
to find further assertions in raft-rs. It found none. With that validation disabled, the seeded test fails at once.

## Segment files

The log's module needs RocksDB to build, so `crates/storage/tests/segmented_log.rs` mutates its files, with seeds and
without coverage guidance. Each of 4,000 mutated logs was reported as damaged or held a prefix of its batches.

Another 4,000 inputs get a valid checksum, to reach the decoder. They found that an entry at index 2⁶⁴ − 1 caused an overflow
when the log opened. Reading that code showed that a gap between entries would panic at the first read. Both are now damage.

## Not covered

Wasm bytes, and rows in a backup with valid checksums, which a restore trusts.
