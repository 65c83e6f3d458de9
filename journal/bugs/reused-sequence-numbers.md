# A stored sequence number returned another call's result

Found by a model acting as tester, on real processes.

**Symptom.** An application stored the numbers of two unsaved payments and crashed. Its successor repeated the second, which took the first one's number, so
the fetch for the first returned the second's success. And after a session had ended or expired, the one that its key opened answered `NoStoredResult` for a call that ran.

**Cause.** A takeover continued at the first number that was not admitted. A number also did not say which session ID had issued it.

**Fix.** A takeover with `skips_sequences` advances by 2³². The Rust client always sets it. For a session that was opened by key or resumed, it also adds a hash of the session's ID
to each number, and answers a number outside that range with `ForeignSequence`. Two IDs' ranges overlap with a probability of about 2⁻²⁹ for each takeover.

A tester broke the first version twice. The Python client did not set the flag, and `discard_results` with an end from another session ID discarded everything.
A takeover by a client of 0.2 still reuses numbers.

**Rejected.** Skipping in every takeover: clients of 0.2 may read `next_sequence` as "every lower number was admitted", and would then drop unsaved calls.
Starting a new session above its predecessor: the kernel keeps nothing of an expired session, and a restore forgets later numbers.

**Cost.** Such numbers need 63 bits. `get_next_sequence` used to be both the next number and the end of the saved ones, which is the reuse itself.
Deprecating it was not enough: a tester's rebuilt program lost an unsaved payment. Returning the end of the saved ones would mislead a program that stores the number before its call. So its result
can be serialized, but a program that compares it does not compile (`async_clients/next_sequence_of_release_0_2`).
A number that 0.2 issued can be fetched only after `resume_session`.

**Tests.** `takeover_skips_the_numbers_of_unsaved_commands_once`, `crates/cli/tests/clients/recovery.rs`, `async_clients/resumed_session_reuses_sequence`, `async_clients/reopened_session_forgets_results`,
`async_clients/python_takeover_reuses_sequence`, `async_clients/foreign_discard_bound`.
