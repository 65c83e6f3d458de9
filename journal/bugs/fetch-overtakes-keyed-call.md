# A fetch of a key overtook its call

**Found by** a model acting as tester.

**Symptom.** A fetch answered "the command was never admitted" for a keyed call that was delayed, and that then ran.

**Cause.** The Rust client, which also serves HTTP, gave such a fetch no order. The message also claimed more than a shard can know.

**Fix.** A fetch waits until its client's command with the same key is saved. For a call through another node or process, the refusal says that the command
has not been admitted so far, and its outcome is unknown. Making that answer final was rejected: polling for a key would cancel the call that it waits for.

**Test.** `fetch_of_a_key_waits_only_for_the_command_with_that_key` in the client.

**Cost.** A keyed fetch searches its session's unsaved commands.
