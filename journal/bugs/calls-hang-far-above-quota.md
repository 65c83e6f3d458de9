# Calls hung far above a client's quota

**Found by** a model acting as tester, on real processes. A regression of [storing outcomes above the quota](outcomes-above-the-quota.md).

**Symptom.** With keyed outcomes of five quotas stored, a numbered call hung instead of failing with `Invalid`. Repeats of stored keys, releases and `close` hung behind it.

**Cause.** Above three quotas a numbered command waited, so that stored refusals could not grow without bound. Only refusals, which a client discards, used to reach that size. Keyed outcomes stay until they expire.

**Fix.** The command uses up its sequence number and is refused, and nothing is stored, as if its result had been discarded at once. No attempt of it can run later.

**Tests.** `known/calls_hang_far_above_quota`, and the kernel's `numbered_commands_far_past_the_quota_are_refused_without_growth`.

**Cost.** If that refusal is lost, the resend gets `NoStoredResult`, whose outcome is unknown.
