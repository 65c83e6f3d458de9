# A stored key ran again after its component's host was replaced

**Symptom.** A model acting as tester found it on real processes. A component moved, and got a keyed call that every replica stored. Its host was replaced, its name was deployed again, and the repeated call ran again for 15 of 30 names.

**Cause.** The replacement keeps the keys. But the home deletes a lost component's route, so `deploy` read the home's empty table. It only worked if the successor happened to start in the replaced shard.

**Fix.** If the home says that the predecessor was lost, `deploy` asks every shard for that component's keys.

| Option; only the last was built | Verdict |
|---|---|
| Store the last host in the home | The home can be lost too, and the keys can be in an earlier host's stale replica, or in the source of an unfinished move. |
| Let the replacement send the keys to the home | A replaced home would serve before they arrive. |
| Ask every shard | Needs no new row, so it also covers the shards that 0.4 has replaced. |

**Test.** `audit/reproductions/recovery/moved_keys_lost_with_host.py`, which fails on 0.4. The logic is in the client, which kernel tests do not run.

**Cost.** Deploying a lost component's name again waits for every shard, and sends each one query.
