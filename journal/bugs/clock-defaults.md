# A default that read the time changed on every read

**Found by** a model, and reproduced on real processes.

**Symptom.** An added field defaulted to one second after the current time. It moved with each read, so the deadline never passed.

**Cause.** The SDK stored a record that it had only read if decoding ran a step or made a syscall. The time, the incarnation and the running object need no syscall.

**Fix.** The SDK counts those reads too, and stores the record if its encoding has changed.

**Modules of earlier SDKs** decide themselves whether to write, and the time is part of every `Delivery`, so the kernel does not see it being read. The upgrade check makes such a module decode
records at two times, and refuses it if the values differ (`layouts/clock_defaults.rs`). The records are generated from the stored layouts, since a sample would miss every collection behind a large one.

**Open** for a module that nodes of an earlier release accepted. The test also misses a default that is equal at both times, one [behind a syscall](clock-default-behind-syscall.md) in an enum's first variant, that of a second value type of one name, a struct that
requires a `Rejection` or another SDK type without a generated value, and whatever it does not reach in 100 ms. Refusing those would refuse every default function of release 0.2.

**Tests.** `state/clock_default_changes_on_read`, with `--sdk-0.1`, `--sdk-0.2`, `--nested` and `--constant`. With `--release-0.2` it is an expected failure.
