# A session's repeat after a new deployment read as having no effect

**Found by** a model acting as tester, on real processes.

**Symptom.** A keyed payment ran, and its name was deployed again. The equal repeat from Python or `vatwork call` got `conflict`, with `outcome_unknown` false.
With `shard=client.find_shard(name)` and a new component in another shard, it ran again.

**Cause.** A fingerprint covers the references of a command, and the new import is another reference. In the second case the program opens another session, because a key identifies one only within its shard.

**Fix.** The shard stores only a hash, so it cannot tell that repeat from a different command. In a session, a key's conflict therefore has an unknown outcome. It stays a `Conflict`, which programs match.
A sessionless key has one target and no references, so its conflict is still definite.

**A failed fix of the second case** was `762bcf35`, since undone. Python's `find_shard` returned an integer that remembered the name, and the node searched the name's earlier shards,
[as HTTP does](key-after-new-deployment.md). An HTTP session's key includes the name, and a library's does not. The next tester, a model, used one session key for two names, one of which had
moved to the other's shard. The second name created a session there, the search then preferred it, and a payment ran twice in a program that had been correct. A result of `find_shard` from before the move also
missed the session.

**Fix of the second case.** No session is redirected. A session that was opened with a key and a shard reads the history of each name that it imports, and of the last name that its client resolved to that shard.
If the name has been in that shard and in others, each keyed command lists those. The node asks them for the idempotency key under the same session key, and refuses the command if one stores it and its own shard does not.
The refusal has an unknown outcome, and names that shard.

**Rejected, not built.** Refusing the open when another shard has the session's key. That stops a correct program whose keys are all new, as in `connectors/named_shard_repeats_call`.

**What remains.** The query reserves nothing, so two live sessions that submit one key at the same time both run it. A reservation in each shard needs a rule for ties and for its release, and was not tried.
A client of release 0.2 lists no shards. A session that read the history before the move [does not know the new shard](stale-session-repeats-call.md), and a key can [expire during a delayed repeat](key-expires-in-former-shard.md).

**Tests.** `connectors/repeat_after_deploy_reads_as_no_effect`, also with `--python` and `--find-shard`; `connectors/named_shard_repeats_call`, which guards against the failed fix, also with `--cached-shard`;
`connectors/moved_name_repeats_call`, also with `--rust`. Its `--concurrent` shows what remains.

**Cost.** A different command under a used key also reads as unknown, and after a move is refused in the name's other shards too. An import by such a session takes two more requests to the control group.
After a move, each of its commands with a new key queries the name's other shards, and waits while one is unavailable. Any token can read the history of a name that it is granted.

**Fixed in 0.4.** The target [stores each key](../design/keys-at-their-target.md), so no choice of session runs it again.
