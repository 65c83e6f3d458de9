# One invalid call suspended a component

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A client sent 600 KB of arguments with an unknown field in an internally tagged enum, or a mistyped last element. A component with
`on_trap = suspend` stopped for all callers although none of its methods had run, and `resume` trapped again.

**Cause.** Decoding exhausted the guest's 32 MiB before it found the error, and the kernel cannot tell that trap from a method's.

**Fix.** While the SDK decodes arguments, its allocator checks each growth against the limit. At the limit it writes the completion
`InvalidArguments`, and traps because it cannot unwind. The engine ignores a trap after that output. This also covers valid arguments that are too large.

**Options not taken.** A limit on elements would refuse input that fits, because a decoded element's size depends on its type. A provisional output or a new import
would make the module unusable on nodes of release 0.2.

**Limit.** A module keeps the old behaviour until it is rebuilt.

**Test.** The reproduction `known/invalid_arguments_suspend_component`, also with `--sequence`.
