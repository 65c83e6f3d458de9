# One client's HTTP sends held every HTTP caller of a component

**Found by** two models acting as testers, whose one-way HTTP messages made a relay feed a suspended component.

**Symptom.** Another token's HTTP and command-line calls to the relay had no answer in 40 s, although they sent nothing.

**Cause.** [Sequential messages](../design/sequential-requests.md) share one lane, which later calls join. A delivery without credit held that lane.

**Fix.** An answered message must be delivered before any later request, so it cannot wait for credit without stopping them all. A
delivery from the shared lane now overdraws, and marks its method. Admission refuses that method's new messages to the lane until the
queue has credit again. A session of another shard learns of the refusal as a level.

The first version refused the method for as long as clients retried, even after the relay had another target, as another model found. Now
one message is admitted after as many seconds as the backlog has credits, up to 60, and clears the mark if it does not feed the queue.
Letting the mark expire was rejected without being built: each expiry would admit a whole burst.

A lane for each client was rejected without being built, because it gives up the order between tokens.

**What remains.** The overdraft ends at 256 times the credit, and when the disk is nearly full. Otherwise 16,000 saved messages could take the
relay to its storage quota, where they would trap. So the lane is still held if the messages that were saved before the first refusal, as
while the relay was suspended, together send over 256 MiB to a queue that does not drain. The admitted probes reach that size too, after about four hours if each sends 1 MiB.

**Tests.** The reproductions `stress/shared_http_lane`, `stress/retries_prolong_refusal` and `clients/one_way_send_blocks_http_callers`.

**Cost.** HTTP sends that outrun a downstream component get 429 earlier, whichever client makes them.

**Replaced.** Each [client has its own lane](../design/payers.md) after all, and the overdraft, the marks and the probes are deleted.

## Sends of release 0.3

Open, and found by a model acting as a tester. The sends that 0.3 saved stay in the common lane, and name no client. So every later sequential request must follow them, and joins that lane while it has
messages. Without the overdraft, a delivery that lacks credit holds them all: after 60 sends of 400 KB to a router whose ledger is suspended, another token's call had no answer until the ledger
was resumed. Release 0.3 answered it. Nothing is lost or reordered, and the lane is not used again once it is empty.

Keeping the overdraft for that one lane would keep the mechanism that payers replaced, so the changelog has an upgrade step instead. `known/sends_of_release_0_3_hold_other_clients` shows the fault.
