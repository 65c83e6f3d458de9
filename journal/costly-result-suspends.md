# A callee's answer suspends its watcher

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A result of 300 KB, a list of empty maps, suspended an escrow with `on_trap = suspend` before its handler ran. So did a rejection with two causes of just under 1 MiB,
which the handler passed on with `resolver.settle`. `resume` trapped again in both cases.

**Cause.** `decode_outcome` reports a wrong type as `InvalidResult`, but unlike [`decode_arguments`](invalid-arguments-suspend.md) it does not attribute an exceeded limit to the sender.
`Rejection::into_error` keeps every cause and adds a text, so a rejection that just fit in the callee's result exceeds the 2 MiB of a syscall.

**Open.** No fix was attempted.

**Test.** `known/costly_result_suspends_watcher`, also with `--rejection`. Both are expected failures.
