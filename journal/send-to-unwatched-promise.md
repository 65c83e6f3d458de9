# An answered send to a resolved but unwatched promise is overtaken

**Found by** a model, in one run of `connectors/random_client_history`: `[http resolved promise] t240 after t253`.

**Symptom.** A component resolved a promise and confirmed that to a session of another shard. The session sent to the promise without watching it, and its
next request arrived first. No fault is needed. A watch does not help if the promise resolved to another promise, unless that one is watched too.

**Cause.** A proxy subscribes only when something first waits for it, so it has no outcome at the first send, however long ago the promise resolved.
`create_send` asks only the proxy (`is_resolved_to_object`), and answers at once. The message then waits one round trip for each promise of the chain.
The [earlier fix](send-to-resolved-promise.md) covers only outcomes that the session's shard already has. The manual was narrowed to match it,
which hid the bug. It has its earlier statement again.

**Open, and not tried.** Proposed fix: give such a send a receipt too, and answer it early only once the promise that holds the message is
confirmed as unsettled (`promises/confirmations.rs`), or is rejected. The first send would cost those round trips, and wait while the promise's shard is unavailable.
A proxy that was confirmed before, and whose resolution is in transit, would need a new confirmation for each send.

**Test.** `connectors/send_to_unwatched_promise_order`, also with `--watch-first`. Both are expected to fail.
