# Recovering from a rolled-back or empty disk

## Problem

Raft assumes that a voter remembers its votes and acknowledgements. A disk restored from an older image
breaks that, and nothing on the disk shows it. The starting rule was: after every restart, neither vote
nor acknowledge until every other voter of the newest reported membership has answered a fresh nonce;
then adopt the highest term, and vote only for logs as recent as the best reported.

## The model

`crates/replication/tests/recovery_model` is a stateright model, written before the implementation. It
has single-step membership changes that take effect on commit (as in raft-rs), leaders that lose their
unsynced tail, requests from a crashed process, and rollback to any prefix of the current or an
overwritten log. It checks that a term has one leader and that commits agree. It leaves out snapshots,
truncation, bootstrap, invitations and liveness; the randomized test covers those.

## Rules that fail

| Rule | Counterexample |
|---|---|
| Plain Raft | A rolled-back leader wins its old term again. |
| Restrict votes but not acknowledgements | A stale leader commits on the recovering replica, over a committed entry. |
| Ask the membership on the disk | The forgotten vote went to a voter that was added later. |
| Ask 3 of 4 peers | The fourth holds the forgotten vote. |
| Ask voters, but not the one just demoted | It does not know that its demotion is committed, campaigns, and gets the forgotten vote. |
| Ask only the newest membership | A stale leader's uncommitted removal of the demoted voter hides that this voter has become leader. |
| Ask once | With five voters: A forgets its vote for B; C answers A, then votes for B; B leads, is rolled back too, and answers A. |
| A demoted voter reports only its committed entries | Entries after the demotion can commit under the old membership, on its acknowledgement. |

The first four were expected, and the fifth was found by reasoning. The last three were our mistakes:

- "Only the newest membership" passed with one membership change (718,711 states), and we began to
  build it. It failed with two. The rule now takes the newest committed membership as well.
- "Ask once" is safe for one rollback, but left five voters tolerating no more rollbacks than three.
  Rounds now repeat until no responder has a new boot ID, at the cost of a second round trip.
- The last was meant to fix a stall (see `replica-membership.md`). 5,200 random seeds showed no
  lost commit with it, but the model refuted it in 322,698 states. It is the only one that is not
  kept as a test.

## The final rule: states explored, all safe

| Replicas (voters) | Terms | Log length | Membership changes | Restarts | Rollbacks | States |
|---|---|---|---|---|---|---|
| 5 | 2 | 0 | 0 | 0 | 1 | 83,000 |
| 3 | 2 | 1 | 0 | 0 | 2 in succession | 108,518 |
| 3 (2) | 2 | 2 | 2 | 0 | 1 | 244,505 |
| 3 | 2 | 1 | 0 | 1 | 1 | 326,439 |
| 3 | 2 | 2 | 2 | 0 | 1 | 881,925 |
| 3 (2) | 2 | 2 | 2 | 1 | 1 | 4,847,989 |
| 5 | 2 | 0 | 0 | 0 | 2 at once | 5,984,907 |
| 3 | 2 | 2 | 2 | 0 | 2 in succession | 6,591,989 |
| 3 | 2 | 3 | 3 | 0 | 1 | 10,170,400 |
| 3 | 3 | 2 | 2 | 0 | 1 | 10,862,293 |
| 3 | 2 | 2 | 2 | 1 | 1 | 18,222,802 |
| 5 | 2 | 1 | 0 | 0 | 1 | 25,887,855 |
| 3 | 3 | 2 | 0 | 1 | 1 | 55,786,760 |
| 4 (3) | 2 | 2 | 2 | 0 | 1 | 72,422,388 |

The first five run with the ordinary tests. The other nine took 10 minutes on six loaded threads.

**Tolerance.** Three voters tolerate one rolled-back disk at a time; two at once have a counterexample.
Five tolerate two. One seed in eight of the randomized test has five voters and two unreliable disks.

## Commits among five voters

A second rollback multiplied the states of an election by 72, so with a log entry we expected about two billion, and at
first did not run it. Two reductions made it feasible. Both need a fixed membership, and were only measured together:

- Replicas are interchangeable, so each state is stored with its replicas sorted by a signature.
- A follower's commit index, and a match index that can commit nothing, enable no transition and are cleared.

A separate, more abstract model was only reasoned about: it would have needed its own argument that it matches the rule.
A test walks random paths and checks that each state and its representative have the same successors, up to all 120
permutations. Every weaker rule still has its counterexample.

| Voters | Terms | Log length | Rollbacks | States before | States after, all safe |
|---|---|---|---|---|---|
| 5 | 2 | 0 | 1 | 83,000 | 3,323 |
| 5 | 2 | 0 | 2 at once | 5,984,907 | 178,488 |
| 5 | 2 | 1 | 1 | 25,887,855 | 189,538 |
| 5 | 2 | 2 | 1 | not run | 2,765,928 |
| 5 | 2 | 1 | 2 at once | not run | 18,661,400 |
| 3, with a restart | 3 | 2 | 1 | 55,786,760 | 6,675,991 |

The first three run with the ordinary tests. The largest took 108 s on four threads.

"Ask 3 of 4" failed first on a second leader in one term, which hid what it does to commits. With that as a separate
property, it loses one after 46,535 states: the rolled-back voter misses the one peer that knows the new term, and then
acknowledges the entries of both leaders. We also looked for a lost commit with three rollbacks at once, which must exist,
but depth-first search did not reach it in 500 s.

## Does the implementation follow the model?

The two share no code, so we planted eleven bugs in the implementation, one at a time.

| Bug | Caught by the 100 default seeds | Caught by a directed test |
|---|---|---|
| No recovery after a restart | yes | yes |
| Vote without regard to the best reported position | yes | yes |
| Acknowledge before the sync | yes | yes |
| Truncate beyond the flushed state | yes | yes |
| Keep old rows under a snapshot | yes | yes |
| Always confirm a bootstrap | yes | yes |
| Grant votes while the leader is alive | no | yes |
| Accept an invitation for another boot ID | no | added |
| Accept answers to another nonce | no | added |
| No second round | no | added |
| Keep the stored term | no | added |

The last four passed every test at first. Random faults rarely produce their interleavings.

## Details as of 0.4

A log that a [repair](../../docs/operations.md#damaged-files) has marked as incomplete follows the [same steps](../../docs/replication.md#recovery-after-a-restart) as any restart, but counts as a lost replica in step 3 until step 6 ends.
In a group of two voters, it continues once the other has finished its own recovery.
A replica that has lost only its rows keeps its log and its vote, and asks for a snapshot.
