# A conflict named a closed session that had freed the outcome

**Found by** a model acting as tester, on real processes.

**Symptom.** A program made a keyed call in a session without a key, and closed that. Its next run got `conflict`, with the advice to fetch the result from the first session, which answered 404.

**Cause.** `Close` freed such a session at once, since nobody can open it again. That predates the target's keys, and the fetch from an ended session over HTTP.

**Fix.** It ends like any other session, and keeps the outcomes of repeatable keys for its idle timeout. Without any, it is still freed at once.

**Test.** `closed_session_that_nobody_can_open_again_keeps_only_the_outcomes_of_repeatable_keys`, which failed without the fix. It replaces a test that asserted the loss.

**Cost.** Such a session counts toward its client's quota and 65,536 sessions in the shard until then, and its outcomes keep their references. At the default of 10 minutes, that allows about 100 of them a second.

**Outdated script.** `connectors/ended_http_session_refuses_key` asserted the loss too, and failed after this fix: it expected the fetch to be refused. The repeat's `conflict` was never new.
The script now requires the fetch to succeed, and the repeat to get a `conflict` with an unknown outcome and not to run.
