# Rejections that pass through tail calls and followers

## Problem

A rejection travelled unchanged from the last delivery of a call to its caller, as if it described the called method. Three bugs had that cause, each reproduced on real processes:

- A method debited an account and made a tail call that trapped. HTTP answered `outcome_unknown: false`, and the debit stayed. The settlement example's `commit_leg` had this form.
- An upgrade [changed the error](../bugs/tail-call-errors.md) that a tail call passes on, and no check saw it.
- A relay's stored `Upgraded` [kept its callers retrying](../bugs/relayed-upgrade-rejection.md).

## Effects: a flag in the resolver

A delivery that does more than pass on its result flags the resolvers that it sends or makes follow. The rejection of a flagged resolver gains a cause that makes its outcome unknown.

| Question | Choice | Other options |
|---|---|---|
| Where is the flag? | In the resolver, which travels with the call. | In the promise's record: that needs an item to its shard, which the rejection can overtake. |
| Its encoding | A high bit of the stored `wait_count`, and four stored roles for calls without effects. No conversion. | The bit alone [misread the resolvers of 0.3](../bugs/tail-call-of-release-0-3.md). A new field would rewrite every queue and reference table. |
| Which cause? | `InvalidResult`, with a text of its own. | A deployed module knows four unknown reasons, and cannot decode a fifth. `Upgraded` causes retries, and `Terminated` and `ResolverDropped` read as the callee's end. |
| Does the reason stay? | An application error does, since the method declares its type. Any other becomes a cause. | A kept `NoSuchMethod` or `Revoked` still says "not delivered" to code that matches on it. |
| Is `Upgraded` wrapped? | No: its outcome is unknown already, and only an idempotent method is retried. | Wrapping it would end the retries of every idempotent method that writes. |

The first rule looked only at the delivery that forwards. That misses a method that debits, stores its resolver, and forwards it from a handler that writes nothing. So using a stored resolver counts as an effect.

Flagging every resolver was too much: a promise from `create_promise` is no call's result, and a peer's rejection of it would have become unknown. It is flagged only once it has been a message's reply.

`reject` by the component that had the effect stays definite. The kernel cannot see whether that component has undone it, and a contract must be able to say that a trade was aborted.

A cycle is broken at a promise's record, where the flag is not known. Its rejection is therefore always unknown.

## Error types: a parameter

`Call`, `Reply` and `Resolver` have an error type, which defaults to the untyped `Error`.

- **`Promise` had one too, at first.** Every stored promise of a method with a typed error then failed to compile, in the settlement example too, and none of them was wrong. A promise's errors are untyped instead.
- **A trait that classified error types** refused an author's own `From<X> for Error`, which a test uses. The declared type is now whatever the signature says.
- **`Result<Reply<T>, E>`,** which the manual of 0.3 advises, needed `E` twice. `#[object]` now renames the `tail_call()`s of such a method to a form that compares the callee's error with `E`. Unlike the
  [inference that was undone](../bugs/tail-call-errors.md#a-fix-that-was-undone), it copies no code, and a call that it misses fails to compile instead of passing.

In the repository, one tail call had to change: the hub passed a `RegistryError` on as a `HubError`.

## Retries: late followers

A follower that comes after an upgrade's rejection gets the marker as a cause. Each `Upgraded` reason is thus a new interruption, and always restarts the back-off.
That replaces a map of known upgrades, a count of 16 rejections and a table of the timers' retry chains.

Checking the local row is not enough. A relay that obtains the promise anew for each call has a fresh proxy each time, which knows nothing. So the record answers a late subscription with the marker repeated as a
cause, and a proxy wraps such an outcome for its followers. Watchers still get `Upgraded` as the reason.

The cost: a call that arrives just before a relay replaces its rejected promise gets no automatic retry.
