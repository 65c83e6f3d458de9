# A rollout outlived its token

**Found by** a model acting as tester, on real processes.

**Symptom.** A release token was revoked during a soak, as after a theft. Its module still reached the other 9 of 10 components and the tag.

**Cause.** The driver has an operator's authority, and nothing read `Rollout::starter`.

**Fix.** The commit that revokes a token interrupts its active rollouts, so the driver's next `BeginBatch` is refused. Each planning step repeats the check, which covers expiries and the rollouts that
release 0.4 has stored. `Resume` makes its caller the starter. An automatic rollback belongs to the driver, and continues. A failure in the batch in flight now halts an interrupted rollout;
otherwise a plain `resume` would have accepted it.

An expiry counts too, although 0.4 promised the opposite: otherwise `--soak` lets a short-lived token change code days later.

**Test.** `rollout_is_interrupted_when_the_token_that_started_or_resumed_it_ends` fails without the fix.

**Cost.** A token's rotation or expiry during a rollout needs a `resume`, and until then `--rollback-on-halt` observes nothing.
