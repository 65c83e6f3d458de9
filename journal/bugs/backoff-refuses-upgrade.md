# A back-off made every upgrade with a proof fail

Found by a model acting as tester, without a fault. An escrow retried a call to a bank. Each of ten upgrades whose arguments held the proof of an unrelated contract was refused.

Since [a proof follows errors](final-error-order.md), the request's arrival moves the delayed error into the lane of notifications. `run_start` runs first, and refuses because of that notification.

A proof in an admin request now ends only the back-off of calls to the terminated component. By reading, it has the [same gap](proofs-multiply-retries.md) for an error that comes through a tail call or a promise.

Test: `known/backoff_refuses_upgrade_with_proof`.
