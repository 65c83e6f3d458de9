# Reporting unknown outcomes

## Problem

A callee that raised an `Upgraded` rejection again produced `Failed`, with the marker as a cause. So did a call pipelined on a rejected promise. The SDK
classified these as unknown, but `get_upgrade()` returned nothing, and HTTP and Python reported a plain failure of a call that may have taken effect.

Reading every error path found more failures that looked definite:

| Failure | Was reported as |
|---|---|
| A callee raised a result of the wrong type that it had received | `failed` |
| A resent call reached a leader that knew of its token's revocation | `permission_denied` |
| A resent call reached a shard that had lost its commits | `conflict` |
| The Rust client could not decode a result | The same error as arguments that it could not encode |

## Decision

One function classifies a rejection, and one a refusal. gRPC carries their verdict, so a client in another language does not reimplement it. Kinds and HTTP
statuses are unchanged, because released programs branch on them.

The kernel could have given a pipelined call the bare `Upgraded`, which released modules would see without a rebuild. But the manual says to retry after that
reason, and a retry on the same rejected promise gets the same marker for ever.

## Forgery

A component chooses the causes of its own failure. It can name only a component whose marker the kernel has issued, but it can invent the incarnation.

| Option; only the last was built | Verdict |
|---|---|
| Accept only causes that this delivery received | A rejection that was stored, or passed as an argument, would lose its marker and its unknown outcome. |
| Make each marker a name | Released modules compare component names across incarnations. |
| Say whether a marker is the kernel's reason or a cause | Built. |

`retry_on_upgrade` acts only on the reason, so a callee cannot drive it with new incarnations. A false cause can make an outcome look unknown, which the
callee could also do by dropping its resolver. It cannot look like termination, which needs a proof.

Whose marker it is has its own syscall. Letting `CheckProof` accept a component's name would have made a marker pass for a proof. Clients get the
component's ID, which carries no authority.

## Review

The settlement example subscribed again whenever `get_upgrade()` found a marker. With the wider meaning, a hub that raised one stored rejection kept an escrow
subscribing (26 rejections in 5 s instead of 2), so it never monitored the contract and would never have released its funds. The examples now retry on
`is_decider_upgraded()`, which looks only at the reason.
