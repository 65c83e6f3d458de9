# Decoding has its own budget

**Problem.** A sender chooses how much fuel and memory its input takes to decode. If that exceeds a limit, a flag in the guest says so exactly. But an input that *just* decodes leaves nothing for the method,
whose trap then [suspends the component](../bugs/fitting-arguments-suspend.md).

**Decision.** The SDK marks the end of decoding, and the engine then returns the fuel and the memory growth used so far, once in a delivery. Whether a method fits no longer depends on the cost of decoding.

| Option | Result |
|---|---|
| Only [marks](must-complete.md), as in 0.4 | Any caller of a marked method [suspends its component](../bugs/argument-suspends-marked-method.md). |
| Blame arguments that took over half of the exhausted limit, as in 0.3 | Misses [a large state](../bugs/arguments-suspend-large-state.md) and [a result that just decodes](../bugs/costly-result-suspends.md), and turns the author's trap into a dead letter if the arguments are large. |
| Give decoding half of each limit | Refuses calls that work today. |
| **Renew the limits** | Chosen. It guesses nothing: a trap before the mark is the input's, and one after it the method's. |

**Cost.** One host call in each delivery. The worst delivery takes twice the fuel and 64 MiB, which any module can claim by marking early. A valid one-way message that is too large to decode becomes a dead letter
although its method is marked, like one of the wrong type; it could never have run under that module.

**What remains.** The allocator's initial heap of 2.25 MiB is not returned, so arguments can still tip a method that is within that of the limit. A join's values, and an error that `get_error` decodes
in the body, count as before. A valid value that overflows a sum looks like the author's bug, and always will.
