# A pipelined tail call hid the unknown outcome of a retry

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A payment committed, and an upgrade interrupted it. The target of the retry's tail call trapped, and the caller got `Rejection::Failed`.

**Cause.** The kernel wraps the trap in the reason `Failed`, which [`finish_retried_call`](retry-hides-unknown-outcome.md) takes for the method's error.

**Fix.** The rejection of a retry stays definite only if its reason and every cause are errors of methods. `kernel_errors.rs` recognizes the kernel's own
`Failed` reasons: a rejected or invalid target, too long a chain of targets, a cycle of waits, an undeliverable message, and a service's refusal.

**Test.** The reproduction `state/retry_hides_outcome_behind_pipeline`.

**Cost.** After an interrupted attempt, a method's error is also unknown if it wraps such a rejection. The first version matched texts, and so [misread some errors of methods](retry-error-reads-as-unknown.md).
