# A client's answered send to a resolved promise was overtaken

**Found by** two models acting as testers, over HTTP.

**Symptom.** A session sent to a promise that it had seen resolve to an object of another shard. Its next request to that component arrived first.

**Cause.** A send waited for a receipt only if its target was an object of another shard. A promise has no shard, so it was answered at once.

**Fix.** A send to a promise that the session's shard knows to lead to an object waits for a receipt. That also covers a local object
behind messages that the promise has yet to forward. A [later fix](send-to-unwatched-promise.md) covers the other promises.

**Tests.** `send_to_a_resolved_promise_is_answered_once_its_target_has_it` in the kernel, and the reproductions
`clients/send_to_resolved_promise_order` and `history/http_send_to_resolved_promise`.

**Cost.** Such a send to another shard takes three commits instead of one, like a send to the object.
