# A method's error for a retried call reads as an unknown outcome

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A retry returned `Err("cancelled".into())`. The rejection had the upgrade as a cause, and `is_outcome_unknown()` was true. With `"refused"` it was false.
- **Cause:** [`is_kernel_error`](retry-hides-outcome-behind-pipeline.md) inferred an error's origin from its value, and this one decodes as `ServiceError::Cancelled`.
- **Fix:** The origin is in the encoding, not in the value: the kernel writes the first CBOR head of its errors with a length of 8 bytes, which every decoder reads and no SDK writes. The list of texts is deleted.
- **Designs that were not built:** A flag in the promise's row, or a slot that guests do not see, is lost when a handler raises the rejection as a cause. A kernel's refusal behind a relay would then read as definite. A new `Reason` cannot be decoded by deployed modules. A slot that guests see would reach clients as a reference.
- **Tests:** `known/retry_error_reads_as_unknown`. `kernel_failure_that_a_retry_relays_is_an_unknown_outcome` covers the relay.
- **Cost:** Up to 8 bytes for each error. `AnyValue` compares bytes, so a kernel's error no longer equals one that a guest has encoded. An error that an earlier build stored counts as a method's.
