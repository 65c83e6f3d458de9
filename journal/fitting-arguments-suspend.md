# Arguments that just fit in memory suspend a component

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A call with 190,937 small sets, under 1 MiB, suspended a component with `on_trap = suspend` whose method was empty. A bisection found that size in six calls.

**Cause**, by reading. Decoding ends just below 32 MiB and clears the [flag that blames the arguments](invalid-arguments-suspend.md). Loading the object's state then exhausts the memory.

**Open.** No fix was attempted. Rejecting arguments that use over half of the memory or the fuel would leave room, but would refuse calls that work today.
Keeping the flag set while the state loads would blame the caller for a state that is too large by itself.

**Test.** `state/fitting_arguments_suspend_component`, an expected failure.
