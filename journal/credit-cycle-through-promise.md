# A credit cycle through a promise is not detected

Found by a model acting as tester. A component sent 20 MB to a promise that a later message in the same lane resolves. Half was sent after 46 s.

The queue of an unresolved promise reports no wait chain, so its sender does not get the [credit of a cycle](cycle-credit.md).

**Open; no fix was tried.** Test: the expected failure `known/credit_cycle_through_promise`.
