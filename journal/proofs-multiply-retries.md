# Each proof doubled a component's multiplying retries

Found by a model acting as tester, without a fault. A hub answered each error with two calls, and monitored ten unrelated contracts. Their exits raised its retries from 306 to 15,696 in 6 s.

Since [a proof follows errors](final-error-order.md), `release_delayed_results` ends every back-off of a `Failed` rejection, also the summed delays that slow such a caller.

While a component multiplies its retries, a proof now ends only the back-off of its calls to the terminated component.

**Open:** for such a caller, the proof again overtakes an error that comes through a tail call or a promise. Ordering those would need each outcome's decider.

Tests: `known/proofs_multiply_retries`, `known/proof_overtakes_final_error --multiplying`, and the expected failure that adds `--relayed`.
