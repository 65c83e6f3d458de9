# A key that the command line repeats runs again

**Found by** a model acting as tester, on real processes without faults, under default settings.

**Symptom.** One token incremented a counter by 5 over HTTP with the key `invoice-17`. `vatwork call --idempotency-key invoice-17` then succeeded too, and left 10.
So did a first attempt from a Python session without a key.

**Cause.** `--idempotency-key` implies `--session default`, whose session has the key `cli default`. `create_claim` hashes that into the claim, so it is a
[namespace](../../docs/concepts.md#idempotency-keys) of its own. Only `--help` mentions the implied session.

**Open.** No fix was attempted. `create_claim` could treat that one session key like a session without one. Its hash is stored, so that change is simplest before 0.4 is released.

**Test.** `known/key_of_command_line_runs_again`, an expected failure.

**Fixed.** The session that the command implies now [shares the namespace](../design/keys-at-their-target.md) of the other default sessions.
