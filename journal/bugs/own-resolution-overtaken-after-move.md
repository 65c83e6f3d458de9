# A moved component's later messages overtook those at its own promise

**Found by** a model acting as tester, on real processes, with no fault.

**Symptom.** A component sent `deposit` to a promise that it had created, and was moved. It then resolved the promise and sent `withdraw` to the value, which got `withdraw` first.

**Cause.** A resolver sent the outcome only to the record, which had stayed in the former host. The proxy with the messages learned it a round trip later. Followers and retried calls did the same.

**Fix.** Using a resolver also settles the proxy in its own shard, whether or not anything has moved.

- A cycle is broken at a record, without its resolver, which then passes on a different rejection. So a follower or the kernel settles the proxy only with a fulfilment, which no member of a cycle gets.
  A resolver that a delivery holds is in no cycle, so its rejections settle the proxy too. Otherwise a delivery that sends to its rejected promise and exits would trap only after a move.
- The first design ended the proxy's subscription at that moment, as a settlement did before. The record could then be freed while a `Subscribe` was still on its way, and its shard would log a false item.
  The subscription now keeps its count until the record answers.

**Tests.** `messages_to_an_own_promise_precede_those_after_its_resolution`, `messages_to_a_promise_precede_those_after_it_has_followed_a_handled_one`, and the random test of
[resolved promises](move-forgets-resolution.md). They failed with the fix disabled.

**Cost.** One read for each result that leaves its shard, unless its promise is private or a client's unnamed one, as those of ordinary calls are.
