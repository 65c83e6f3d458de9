# Reference counts, and how the kernel is checked

## What is not counted

Indirect counting costs a decrement for each reference that crosses a shard boundary, so the common references are exempt.

- Root objects, `Admin`s, proofs and component names designate permanent rows.
- A resolver does not count its promise. A resolution for a promise that nobody holds is discarded, so an ordinary call causes no decrement.
- All monitors of a component are one promise, identified by the component. Each shard subscribes once, however many watchers come and go.
  The subscription keeps its proxy alive; otherwise each new proxy would add another subscriber at the owner. The price is that a guest can
  tell from equal monitor names that two objects have the same owner.

## Checking

The auditor rebuilds the reference graph from the rows of all shards, and accounts for segments in transit, so it can run at any instant.
It also checks that each pending promise has exactly one resolver. A seeded test runs random guests through upgrades, terminations, yields,
crashes and lost, repeated and reordered frames, and audits about 80 times a seed. It passed its first 1,240 seeds, which proved little
until bugs were planted, one at a time:

| Planted bug | Random test | Directed tests |
|---|---|---|
| A new leader keeps the epoch | caught | caught |
| A repeated segment takes effect again | caught | caught |
| No decrement for a reference received twice | caught | caught |
| The sweeper rejects durable resolvers | caught | missed |
| Entries are freed while a delivery has yielded | caught | missed |
| A proof does not wait for acknowledgements | missed | caught |
| A proof overtakes messages in the inbox | missed | missed; now `proof_waits_behind_final_messages_in_the_receivers_inbox` |
| Names are issued before the epoch commits | missed | missed; now `leaders_that_commit_nothing_issue_no_name` |

Reading the code found one fault that no test had: a delivery that could not yield for lack of a slot restarted on a timer, so a component
that always had another long delivery kept it out for ever. Slots are now reserved in order.
