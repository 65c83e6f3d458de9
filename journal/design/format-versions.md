# Format versions, migration and the cluster version

## The problem

Rows, log entries and peer messages are postcard, which is positional. Swapping two `u64` fields of the stored `Channel` row failed no test,
because every test wrote and read with the same build. Twelve separate version constants were all compared for equality, so no format could change, and the binary could
never be upgraded node by node across a change.

## Pins

| Option | Result |
|---|---|
| Golden bytes of sample values | Every sample is written by hand, covers only the variants that someone remembered, and says nothing about what changed. Kept only for encodings that serde does not produce: keys, log frames, the archive's checksum. |
| `serde-reflection` | Not tried. It identifies types by their bare name, and the kernel has `Value<LocalName>` beside `Value<Identity>`, and two types named `Event`. Each nested enum would also need its own call. |
| A tracing deserializer that names types by `type_name` (chosen) | About 350 lines. One line for each root reaches everything below it: 506 lines for the kernel, 626 for peer messages. |

A pin has one sorted line for each field or variant, so parallel changes merge. Comparison starts at the roots and is structural, so a type can be renamed or moved.
A field's name counts only if it has moved to another index, which is what a swap looks like.

It cannot see a swap inside a tuple, a swap of two transparent IDs of one width, or a new meaning of the same bytes. The stores in `formats/v1` cover part of that.

Appending a variant is compatible for an upgrade, and is not for a rollback. So while two versions run together, the comparison goes both ways.

## Migration

| Option | Result |
|---|---|
| Each node converts its store when it opens | It must also rewrite the write sets in its log, one by one and without the rows around them, so only row-local conversions are possible. Replicas would differ in their bytes at equal indexes. It cannot serve a rise of the cluster version. |
| A version tag in each row, converted on read | A byte in every row and a branch in every read, for ever. No conversion could ever be deleted. |
| The leader converts through the log (chosen) | Old entries are applied as the opaque bytes that they are. The leader starts after all of them, so committed and uncommitted entries, lagging followers and snapshots need no code. |

Each entry holds at most about 128 KiB of converted rows and the cursor, so a crash resumes exactly, and conversions need not be idempotent. A conversion can read and write other
rows of its shard. One that needs other shards, such as draining the items in transit, would need the migrator to exchange frames, which it does not yet.

An archive could have been restored as it is and migrated in the cluster. But `recount`, the check of the cut and the restore itself all decode rows, and a conversion can change
keys, which breaks the order that they rely on. So the command runs the same migrator on a temporary RocksDB, and writes a temporary archive. With 925,000 rows, that and a recount took 3.3 s in an unoptimized build.

The archive's checksums did not cover its version field. That was harmless while only one value was accepted, and would have let one damaged byte select the wrong decoder. The chain now starts from the version.

A node's copy of the cluster map was a second encoding of the same elements. It is now stored as control rows, so one conversion serves both.

Version 2 has so far needed no conversion of a row: its changes are new tables and appended variants. As a trial, two fields of `Channel` were swapped: the pin failed and named the field, and with a conversion the recorded stores and archive passed their tests. A cluster of three nodes with 925,000 rows, killed under the released
binary, was ready 1.0 s after the new one started, and recounted without a mismatch.

## Running at an older version

Until the cluster version rises, a new build must write old bytes. A version argument in every codec would cost the hot path for ever, and spread through the kernel. Instead, state machines
know one version, and the host translates at three boundaries: the state reader, the sealed write set and the packet's payload. At equal versions it compares two bytes for each batch and packet.

The price is that only reversible changes of values can roll. Anything else raises `OLDEST_WRITABLE`, and stops every node.

**Ordering on disk.** A follower can receive an entry of version 3 before the map that announces version 3. Every packet therefore names its sender's cluster version, and the receiver
puts that in its log before it handles the packet. An old build then refuses the store whenever it could hold new rows.

**Refusing an old build.** The handshake precedes TLS, so anyone can forge it, and it must not stop a node. It only checks that the builds have a common version. The first authenticated packet
makes an outdated node exit, and its own packets are ignored, so that it cannot join and be given replicas.

**When to rise.** An automatic rise ends the rollback the moment that the last node starts, which is before anyone has seen the new build under full load. A manual one is forgotten. So it is automatic,
with a hold. It also waits while any node is down or suspected, because a stopped node may be about to start the old build. A node that is rolled back within the second in which the last
one is upgraded can still be locked out; it loses nothing, and needs the new binary. A node reports its version only while the map disagrees, so a steady cluster sends and stores nothing.

## Testing with two builds

A Cargo feature that changes real row types would compile the workspace twice. The example `next-build` instead passes the node another `BuildFormats`, in which nearly every row and every peer message is scrambled
and checksummed, so a missed or repeated conversion stops the node. It costs one more link, and the old side is the binary that ships.

Its limit: a real next build translates before the rise, and this one after it. The code is symmetric, but the first direction has only a unit test.

The first version of the test ran the settlement benchmark beside continuous streams, and hung: that benchmark waits for an idle cluster. The test uses `chain`. By hand, settlement passed the checker while three
nodes were rolled forward, back and forward, and the version rose. That run also found that an older `vatwork recount` panicked on the new control rows; it now compares versions first.

## What the rise costs

In that run every table of over a million rows was rewritten, by unoptimized builds on a shared machine, and calls stalled for 9.9 s. The stall is proportional to the rows of the changed tables, and was not measured in a release build.
It could be removed: reversible conversions would let the kernel serve while a cursor advances, with the translation choosing by key. That needs conversion steps to be ordered against uncommitted batches, and backups
of half-converted shards. It is worth building with the first real change of a large table.

## The restart from 0.3 at full table size

The target is a stall of at most 5 s. Three nodes of 0.3 with six shards ran 0.3's `bench settlement --scale 1 --config`: 6,000 components, 3 million references and 400,000 promises.
During its warm-up all nodes got SIGTERM and started 0.4 (commit 8310906a, built without LTO). The kill was a SIGKILL of the first node that logged a conversion, for 0.3 s. One client in each shard made keyed
HTTP calls. The stall lasts from the signal to the last shard's first reply from 0.4. The machine has 32 cores, and was shared.

| Offered messages/s | Kill | Load average | Until the old nodes had exited | Stall |
|---|---|---|---|---|
| 25,000 | No | 297 | 1.2 s | 2.1 s |
| 25,000 | Yes | 458, 411, 103 | 0.2, 0.3, 0.4 s | 1.7, 1.7, 2.1 s |
| 25,000, on the busiest cores | Yes | 204 | 2.4 s | 3.9 s |
| 8,000 | Yes | 65, 65 | 0.5, 0.5 s | 2.6, 2.7 s |
| 8,000 | No | 51 | 1.4 s | 2.0 s |
| 8,000, from 0.4 to 0.4 | No | 51 | 0.4 s | 0.9 s |

Format 4 rewrites no large table. An ordered timer of 50 ms took at most 2.5 s. The hub's upgrade, 17 s later, had all waiters back after 20 s without a kill, as it had in the run from 0.4. With the kill it took 29 and 31 s, and
at 25,000 messages/s, which overloaded these nodes, up to 189 s.

Three runs with a kill continued to the checker. Every call was answered, and G1 to G7 and the funds held over 8.9 million events. It reported 51, 3 and 1 unexpected answers. The nine that it printed were unaffordable trades from before the restart,
whose rejection had [the added cause](../bugs/tail-call-of-release-0-3.md) of an unknown outcome. That benchmark matches the exact list of causes, and so may an application.

A smaller cluster was switched with work pending: three clients' HTTP sends and tail calls to suspended components, a component that `on_trap = suspend` had stopped, 60,000 rejections of an upgrade, dead letters, exit records and a soaking rollout.
After SIGTERM and after SIGKILL, and after restoring a backup from each side of the switch, every acknowledged message arrived once and in order, and `recount` found no mismatch. One [delay](../bugs/shared-lane-credit.md#sends-of-release-03) was found.

## Review with the released binary

Clusters were built with release 0.1, stopped or killed, and started with this build. Each continued, and recounted without a mismatch:

| State under 0.1 | Result |
|---|---|
| Settlement, killed 0.2 s after its hub upgrade (935,000 rows) | The released benchmark stayed connected, the sweep and the retry storm finished, and its checker passed. |
| The same stores, then `set-replicas`, `session close`, `terminate --tree`, a scrub and a backup | Each coped with the rows that version 1 lacks. The scrub accepted the old segment names. |
| Restored, with a suspended component: 1, 2 and 5 replicas, and a single node | Keys, queues and promises held. |
| Force-recovered, with a dedicated shard and a removed node | Continued. |
| Two shards without a majority | `force-recover` migrated the survivors, found the stale one, and `replace-shards` replaced it. |
| Stopped by an entry of 270 MB | It served again. |
| A rollout in its soak, and a drain | Both completed. |
| One node of three left on 0.1 | Its shards waited for it, as for any node that is down at a cold start, and lost nothing. |

The released Python client's tests pass against this build, and 0.1 refuses each opened store without moving it.

One fault was found. The released `restore` was refused at its first chunk, after `Begin` had claimed every group for its archive. Refusing later cannot be undone safely,
because the control group has its rows by then. So the first step is now a request of its own that names the command's version, and the node checks it against both the cluster's and its build's.
The command's own check had missed the second case: a held cluster on a later build.

Wrong guesses about the restart of a leader within its term:

- *Entries that a handover defers are beyond `last_index`, so the next machine could start before them.* A handover counts as congestion, so the host proposes nothing during one.
- *Remote clients are not told, because the term is unchanged.* `NotLeader` invalidates their routes, and an unresolved route accepts any term.
- *A payload's fragments could straddle the rise.* They are converted and sealed together.

The sessions of a token that 0.1 had revoked are deleted at the first start, with their keys. Under 0.1 no other token could use them either.
