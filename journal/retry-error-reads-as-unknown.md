# A method's error for a retried call reads as an unknown outcome

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A retry returned `Err("cancelled".into())`. The rejection had the upgrade as a cause, and `is_outcome_unknown()` was true. With `"refused"` it was false.
- **Cause:** [`is_kernel_error`](retry-hides-outcome-behind-pipeline.md) infers an error's origin from its value, and this one decodes as `ServiceError::Cancelled`.
- **Open; no fix was tried.** Test: the expected failure `known/retry_error_reads_as_unknown`.
