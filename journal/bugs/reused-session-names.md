# A reference name designated another object

**Found by** models acting as testers, with the command line alone.

**Symptom.** `vatwork call --session desk` returned a name for one object. After a token rotation or `session close`, the same session name
returned the same reference name for another object. A call to the saved name ran on the second object and exited with 0.
A name that was copied into a second session did the same.

**Cause.** Serials were counted for each holder, from the same start. An ended session without idempotency keys is deleted, and its key then
creates a new holder. The kernel saw two tables, but the client, which knows only the key, saw one.

**Fix.** A session's name for a reference is 107 bits of a hash of the shard, the session and the referent. None of those identifiers is ever
reused, even after a restore or a forced recovery, so a foreign or outdated name is refused as absent from the table.

The first attempt drew all sessions' serials from one counter. It failed for sessions of different shards, whose epochs start from the same number,
and it left [the conflict after a release](key-conflict-after-release.md). Remembering each closed key's last serial needs rows that are never freed.

Names that release 0.2 issued stay valid in their sessions, and differ from every new name. Two sessions that both date from 0.2 can still share
one of them: the request is the same whichever session the name came from, so refusing it would break the saved names of correct programs.

**Tests.** `clients::names` in the kernel, and the reproduction `clients/named_session_reuses_reference_names`.

**Cost.** One hash for each new reference. Names are longer by up to 12 digits, and a session's rows are no longer in the order of their creation.
