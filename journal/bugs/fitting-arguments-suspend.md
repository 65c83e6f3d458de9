# Arguments that just fit in memory suspend a component

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A call with 190,937 small sets, under 1 MiB, suspended a component with `on_trap = suspend` whose method was empty. A bisection found that size in six calls.

**Cause**, by reading. Decoding ends just below 32 MiB and clears the [flag that blames the arguments](invalid-arguments-suspend.md). Loading the object's state then exhausts the memory.

**Fix.** The SDK marks the end of decoding by a `read_input` without a pending input, which nodes of release 0.2 accept too. The engine notes the fuel and the memory there. If the delivery
later exhausts one of which the arguments took more than they left, it completes with `InvalidArguments`. So no argument can suspend a component whose delivery needs less than half of each.

**Cost.** One host call for each message. A method's own endless loop is rejected, instead of suspending, if its arguments took over half of the fuel. A module must be rebuilt.

**Options not taken.** Loading the state first would leave the same gap before it is stored. Rejecting arguments that use over half of the memory or the fuel would leave room, but would refuse calls that work today.
Keeping the flag set while the state loads would blame the caller for a state that is too large by itself.

**Test.** `state/fitting_arguments_suspend_component`, also with `--fuel`.

**Replaced** by [a budget for decoding](../design/decoding-budget.md).
