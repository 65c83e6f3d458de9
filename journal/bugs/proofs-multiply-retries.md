# Each proof doubled a component's multiplying retries

Found by a model acting as tester, without a fault. A hub answered each error with two calls, and monitored ten unrelated contracts. Their exits raised its retries from 306 to 15,696 in 6 s.

Since [a proof follows errors](final-error-order.md), `release_delayed_results` ends every back-off of a `Failed` rejection, also the summed delays that slow such a caller.

While a component multiplies its retries, a proof now ends only the back-off of its calls to the terminated component.

For such a caller, the proof then overtook an error that came through a tail call or a promise. A promise now [stores its outcome's decider](result-with-proof-order.md), so a proof also ends the back-off of the errors that its component decided.

Tests: `known/proofs_multiply_retries`, `known/proof_overtakes_final_error --multiplying`, also with `--relayed`.
