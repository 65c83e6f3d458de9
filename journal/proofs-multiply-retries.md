# Each proof doubled a component's multiplying retries

Found by a model acting as tester, without a fault. A hub answered each error with two calls, and monitored ten unrelated contracts. Their exits raised its retries from 306 to 15,696 in 6 s.

Since [a proof follows errors](final-error-order.md), `release_delayed_results` ends every back-off of a `Failed` rejection, also the summed delays that slow such a caller.

**Open; no fix was tried.** Test: the expected failure `known/proofs_multiply_retries`.
