# A retry hid an unknown outcome

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A call with `retry_on_upgrade` committed a payment, and an upgrade interrupted it. The retry got `Abandoned` or `Trapped`, so the caller got
`Rejection::Failed`, which permits compensation.

**Cause.** `finish_retried_call` passed on only the last attempt's rejection.

**Fix.** The kernel adds the previous attempt's `Upgraded` as a cause. It reads that from the retry's context, so modules of earlier SDKs get it too.
The reason `Failed` is passed on unchanged: an idempotent method's error answers for every attempt, and programs rely on it being definite.
At first that wrongly included [the kernel's own refusals](retry-hides-outcome-behind-pipeline.md) with that reason.

**Test.** The reproduction `known/retry_hides_unknown_outcome`, also with `--trap`.

**Cost.** The kernel decodes the context of a retried call that traps or cannot be delivered.
