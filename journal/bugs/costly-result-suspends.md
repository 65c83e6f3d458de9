# A callee's answer suspends its watcher

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A result of 300 KB, a list of empty maps, suspended an escrow with `on_trap = suspend` before its handler ran. So did a rejection with two causes of just under 1 MiB,
which the handler passed on with `resolver.settle`. `resume` trapped again in both cases.

**Cause.** `decode_outcome` reports a wrong type as `InvalidResult`, but unlike [`decode_arguments`](invalid-arguments-suspend.md) it does not attribute an exceeded limit to the sender.
`Rejection::into_error` keeps every cause and adds a text, so a rejection that just fit in the callee's result exceeds the 2 MiB of a syscall.

**Fix.** The SDK sets the same flag while it decodes a value. The kernel then delivers the notification once more, with `InvalidResult` instead of the value.
A join [still traps](decoded-join-skips-suspension.md), because replacing all of its values would lose the valid ones. `into_error` replaces the largest errors by a text until the rest fit.

**A first attempt** repeated a notification after every `InvalidArguments`. The simulator showed that this changes the ABI for a guest that returns it by itself.

**Cost.** Such a notification runs twice. A module must be rebuilt.

**Completed.** A value that decoded within a limit could still leave too little for its handler. Now [decoding has its own budget](../design/decoding-budget.md).

**Test.** `known/costly_result_suspends_watcher`, also with `--rejection` and `--decodable`.
