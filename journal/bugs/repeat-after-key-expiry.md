# A delayed repeat ran again after its key had expired

**Found by** a model acting as tester, on real processes.

**Symptom.** A payment was repeated while its key was stored. A partition or a paused node delayed the repeat past the expiry, and it ran again.

**Cause.** A [deadline](resend-after-key-expiry.md) protected only the resends of one submission. A repeat has a later deadline than the submission that stored the key, and a node could fetch it after the fault.

**Fix.** The shard remembers an expired key for one more retention, and refuses a command whose deadline was issued before the expiry. A node adds the [request's age](outage-refuses-keyed-call.md), which the shard subtracts from that deadline.
Deadlines are renewed at least every 2 minutes, so that a key can be reused soon after its expiry.
The first version subtracted that time for calls without a key too, which then failed after an outage. Another model found that (`connectors/outage_refuses_unkeyed_call`).

A wait in a paused node's socket was first thought to be undetectable. But a process can detect its own pause, as a gap of over 0.5 s between ticks.
Each request that it reads in the next 10 s of running time is dated to the start of the pause.

**Rejected, not built.** Refusing an expired key for a whole retention. A daily job that reuses its key would stop.

**What remains.** An HTTP request has no time of its own, so a delay before it reaches a node, as in a proxy, cannot be told from a later request. That is inherent.
A sessionless repeat is also unprotected if the client's session for that component expires during the delay, which takes 24 hours without a keyed request.

**Tests.** `expired_key_runs_again_only_with_a_deadline_from_after_its_expiry`, `connectors/delayed_python_repeat_runs_again`, and `connectors/delayed_repeat_runs_again`, whose `--proxy` is expected to fail.

**Cost.** Two rows for each expired key, for one retention but [at least an hour](raise-readmits-forgotten-key.md), or until its session is freed, which no quota counts. A new table in format version 3. A key can be refused for 3 minutes after its expiry, and by a paused node until 10 s after the pause. After a pause of an hour, that node refuses new keys in sessions for those 10 s too.

**In 0.4** an HTTP caller can state the time of its first attempt, and the target [remembers a key](../design/keys-at-their-target.md) after its session has expired.
