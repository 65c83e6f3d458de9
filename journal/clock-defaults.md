# A default that read the time changed on every read

**Found by** a model, and reproduced on real processes.

**Symptom.** An added field defaulted to one second after the current time. It moved with each read, so the deadline never passed.

**Cause.** The SDK stored a record that it had only read if decoding ran a step or made a syscall. The time, the incarnation and the running object need no syscall.

**Fix.** The SDK counts those reads too, and stores the record if its encoding has changed.

**Open** for modules of earlier SDKs. Their own code decides whether to write, and the time is part of every `Delivery`, so the kernel does not see it being read.
Not tried: the upgrade check could decode sampled records at two times, and refuse the module if the values differ. That would miss records beyond the sample, and modules that already run.

**Tests.** `state/clock_default_changes_on_read`. With `--sdk-0.2` it is an expected failure.
