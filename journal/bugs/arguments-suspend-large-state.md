# Arguments suspended a component whose state needs over half of the memory

**Found by** a model acting as tester, on real processes.

**Symptom.** With 130,000 sets as its state, an escrow serves small calls. One call with 80,000 sets to an empty method suspends it.

**Cause.** The remainder of [fitting arguments](fitting-arguments-suspend.md). `is_exhausted_by_arguments` blames only arguments that took over half of the memory.

**Fix.** [Decoding has its own budget](../design/decoding-budget.md).

**Test.** `state/arguments_suspend_large_state`.
