# An invalid command used up its idempotency key

**Found by** a model acting as tester, with two processes in one session.

**Symptom.** A keyed call was refused because another process had released its target. After a new import, the key could never run the call.

**Cause.** The refusal was stored under the key like an outcome.

**Fix.** A new submission replaces a stored `Invalid`. Resends of the refused one, which have its trace ID, still get the refusal. Storing nothing
was rejected: a delayed attempt could then run after its caller was told that it had no effect.

**Test.** `invalid_keyed_command_is_refused_again_only_for_its_own_resends` in the kernel.

**Cost.** None.
