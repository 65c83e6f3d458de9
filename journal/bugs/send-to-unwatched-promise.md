# An answered send to a resolved but unwatched promise is overtaken

**Found by** a model, in one run of `connectors/random_client_history`: `[http resolved promise] t240 after t253`.

**Symptom.** A component resolved a promise and confirmed that to a session of another shard. The session sent to the promise without watching it, and its
next request arrived first. No fault is needed. A watch does not help if the promise resolved to another promise, unless that one is watched too.

**Cause.** A proxy subscribes only when something first waits for it, so it has no outcome at the first send, however long ago the promise resolved.
`create_send` asked only the proxy, and answered at once. The message then waits one round trip for each promise of the chain.
The [earlier fix](send-to-resolved-promise.md) covers only outcomes that the session's shard already has. The manual was narrowed to match it,
which hid the bug. It has its earlier statement again.

**Fix.** Every send to a promise that is sequential or sets `needs_receipt` carries a receipt. Wherever the message comes to wait, the shard of that promise's record gets a
`ReceiptQuery`, and fulfils the receipt only if the promise is unsettled. Otherwise the outcome forwards the message, and its arrival does. The query is a channel item, so it survives a failover.

**Rejected, not built.** Waiting for the proxy's confirmation. That is sent once, so it says nothing about a later send.

**The same mistake elsewhere.** The replacement of a lost shard took a send that had a receipt, or was sequential, for a call, and recorded no dead letter. The developer, a model, found that by reading.

**Tests.** `send_to_an_unwatched_promise_waits_for_its_target_only_if_it_has_one`, `send_with_a_receipt_to_a_lost_shard_becomes_a_dead_letter`,
and `connectors/send_to_unwatched_promise_order`, also with `--watch-first`.

**Cost.** A new channel item in format version 3. A send to another shard's promise whose outcome has not arrived takes a round trip for each promise of the chain, and waits while that shard is unavailable.
