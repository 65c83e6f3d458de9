# Idempotency keys at their target

## Problem

A key was a row of a session, so the shard that a client chose decided whether a call ran twice. Each of these ran a payment twice under default settings:

| Case | Test |
|---|---|
| Two processes use one key in sessions without a key. No fault is needed. | `known/key_in_default_sessions_runs_again` |
| A session follows a name to another shard, and an older session repeats its key | `connectors/stale_session_repeats_call` |
| Sessions in the former and the current shard submit one key together | `connectors/moved_name_repeats_call --concurrent` |
| The key expires in the former shard while the repeat is paused | `connectors/key_expires_in_former_shard --paused-client` |
| The session's shard loses the commit, and the target's shard has it | `key_that_a_forced_recovery_has_lost_does_not_run_again` |

The [query of other shards](../bugs/repeat-after-deploy.md) reserved nothing and depended on what the client knew of a name's history. The target is the one place that every repeat passes.

## What the target stores

| Option | Verdict |
|---|---|
| The key, a fingerprint and the outcome in kernel identities | The first design; not built. The target sees no outcome: the resolver travels, and any shard can use it. It would need a promise of its own that the caller's follows, which changes who a rejection or a proof is attributed to. Each row would count references, for the recount, replacements and moves to handle. |
| The key, and a count of the first caller's promise | Not built. A repeat would need the first session's shard, which is the one that may be lost. |
| A hash of the key, and the session that sent it | Built. The row holds no reference and never changes. The session keeps the outcome as before. |

The full design gave a repeat its outcome in one further case: a session with the same key in another shard. Release 0.3 already answered that with a conflict. Sessions without a key had to get a
conflict in either design, since two programs can both use `order-17`. With every such repeat refused, the row needs no fingerprint, and no stored row had to be converted.

`Message` is stored in four large tables, so it has no new field. A claim waits in `unsent_claims` under the reply's promise, and crosses a channel in `Item::KeyedMessage`. Messages to a promise wait
in their sender's shard, so that one table covers them.

The first version took every session key for a namespace. A model acting as tester ran one key twice, through HTTP and through `vatwork call`, whose implied session has a key that no caller chose.

## Retention

A session counts its retention from the outcome, which the target does not learn. With the default idle timeout of 10 minutes, a call that is pending for longer would have been unprotected.

| Option | Verdict |
|---|---|
| The session releases the row | Not built. One more item and row for each call, and the row leaks if the session's shard loses commits. |
| The session renews the row while the call is pending | Not built. It needs an alarm for each pending call, and stops when the session is closed. |
| At least 24 hours from the arrival | Built. The session that sent the key can still reuse it after its own retention. |

The first design refused an unknown key if the request was older than the retention. That misses a repeat that is made in the retention's last minute and delayed for five: its age is five minutes.
So a row stays for one more hour, and the shard records the latest retention that it has removed, its *horizon*. A request from before the horizon is refused. Rows are removed in service time,
so an outage of the target's shard refuses nothing. A call that waits for a promise was exempt, because waiting for hours is then no fault.
Since 0.5, the horizon applies only before the acknowledgement: see [keys in transit](keys-in-transit.md).

## Deployments

The first design put each deployment in its predecessor's shard, and refused another `--shard` while keys remained. Rows without references are simple to copy, so `deploy` does that instead:
a terminated component's keys no longer change. The scope is set under the spawn's key before the spawn, so the successor never runs without it. A moving component can use the same pages.

## Growth

The first version had three leaks, none of which a test of one call could show. `trades` in the kernel's tests now runs 2,000 and 8,000 whole trades, and compares the rows
of every table and the heap bytes of the kernels. It measures the heap by dropping each kernel under a counting allocator, so it also covers indexes that are added later.

| Leak | Fix | Rejected |
|---|---|---|
| No quota counted a key's row, which outlives its session by a day. | The target's shard counts each client's rows, and refuses a new key above the client's quota. | Charging the target would let a client make it trap. One budget for the shard would let a client stop the others. |
| `keyed_spawns` and `key_scopes` stayed for ever. | Collecting the exit record sets one alarm. The scope stays for the longest retention, because a later deployment copies keys by it. | Deleting them with the exit record: 10,000 exits can pass in a second, and a repeated spawn would then run again. |
| A component's index of watches stayed until its termination. | It ends with the last watcher. | Ending it whenever it is empty makes each proof scan all of an escrow's monitors. |

A cancelled spawn's row still stays, since the spawn can arrive at any time. Only an interrupted `deploy` leaves one.

## Cost

A message without a key costs one lookup in a resident table that is nearly always empty, and no write. A keyed call in its target's shard still takes one commit
(`keyed_call_in_the_shard_of_its_target_takes_one_commit`). It reads one absent row, and writes two more: the key and its alarm, 92 bytes in that test.
Without the check, the tests of repeats in `used_keys.rs` fail.

## Older clients and names

Clients before 0.3 omit a process ID, `skips_sequences` or `key_deadline`, and the kernel guessed what they meant, by connection and by searching up to 64 orders of their maps. The gateway now refuses them.
A command's refusal has an unknown outcome, because it can be the resend of one that ran before the upgrade.

Names that sessions received before 0.3 can be equal in two sessions. Rehashing them in a conversion would rewrite the two largest tables and every stored result. A command that uses one is refused instead,
and the session gets the derived name as a second entry. Releasing the old entry at that moment was the first idea, but a use in the wrong session would then take the name from its owner.
The first version forgot that a fingerprint covers names: after an import, every repeat of a stored key got a conflict. The tests of released stores showed that, and a mismatch is now compared again with the old names.

## What remains

The gateway's query of other shards and of a name's predecessors stays, because keys of 0.3 have no row at their target for up to 90 days. `key_of_predecessor` also depends on it.
Keyed calls are still not ordered with a session's numbered ones. [Limits](../../docs/limits.md#idempotency-keys) has the inherent cases.
