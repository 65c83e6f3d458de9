# Reservations for outcomes deadlocked a client

**Found by** a model acting as tester, on real processes.

**Symptom.** With `client_quota_mib=4`, 12 pending calls with tiny outcomes blocked the call that would settle them. Over HTTP it always got 429, and in Python it was never answered.

**Cause.** `0a6ac1d6` reserved 1 MiB for each pending keyed call. Every call in an HTTP session has a key internally, and in Python a refused keyed call blocks its lane.

**Fix.** The commit is undone. Any reservation limits the number of pending calls, and the kernel cannot know which call settles the others.

**Test.** `connectors/reservations_block_settling_call`, also with `--http`.

**Cost.** [Keyed outcomes above twice the quota](outcomes-above-the-quota.md) were reported as unknown again, until a later fix.
