# One invalid call suspended a component

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A client sent 600 KB of arguments with an unknown field in an internally tagged enum, or a mistyped last element. A component with
`on_trap = suspend` stopped for all callers although none of its methods had run, and `resume` trapped again.

**Cause.** Decoding exhausted the guest's 32 MiB before it found the error, and the kernel cannot tell that trap from a method's.

**A first fix covered one case.** The SDK's allocator checked each growth against the memory limit while arguments were decoded. The next tester, a model,
exhausted the fuel instead, with 100,000 tagged enums written as arrays, and the memory again with the text of the error.

**Fix.** The SDK sets a flag while it decodes arguments or reports their error. After any trap the engine reads it through an optional export, and
then completes the delivery with `InvalidArguments`. This also covers valid arguments that are too large. A panic clears the flag, because it is the author's.

**Options not taken.** A limit on elements would refuse input that fits, because a decoded element's size depends on its type. A provisional output or a new import
would make the module unusable on nodes of release 0.2.

**Limit.** A module keeps the old behaviour until it is rebuilt, so `--sdk-0.2` is expected to fail.

**Test.** The reproductions `known/invalid_arguments_suspend_component` and `known/costly_arguments_suspend_component`, with their variants.

Release 0.4 [removed the flag](argument-suspends-marked-method.md), and 0.5 has it again.
