# A keyed call got the outcome of a later use of its key

**Found by** a model acting as tester, on real processes.

**Symptom.** A caller was cut off for longer than the retention, and another call reused its expired key. The first caller then got that call's result, its trap, or a `conflict` with no effect.

**Cause.** A client fetches an accepted command by its key alone. And a resend was compared with the stored command before its deadline was examined.

**Fix.** `Accepted` has the stored result's fingerprint, which covers the command and the submission that stored it. A fetch presents it, and a mismatch is `no_stored_result`.
A submission that finds another submission's result gets the same if the key may have expired since its request was made.

**Rejected, not built.** Checking a fetch's deadline: a call can be pending for longer than any deadline. Presenting the trace ID: a repeat has another one than the submission that it joined.

**Tests.** `fetch_with_a_fingerprint_gets_no_result_of_a_later_use_of_its_key`, and `connectors/fetch_gets_outcome_of_reused_key`, also with `--python` and `--resend`.

**Cost.** Two protocol fields. For 3 minutes after a key's expiry, a repeat of its next use can get `no_stored_result`. Clients of release 0.2 present no fingerprint.
