# An outage of the control group expired a connected Rust session

Found by a model acting as tester, on real processes.

**Symptom.** An application dropped a reference and imported a name while the control group was down for longer than the idle timeout. Its session, in a healthy shard, expired.

**Cause.** One loop sent keep-alives and released names. A release waits for imports, and an import by name waits for the control group.

**Fix.** Keep-alives have a loop of their own.

**Cost.** A busy session also sends five keep-alives in each idle timeout.

**Test.** `async_clients/import_starves_keep_alive`.
