# The value of a promise argument changed its meaning

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A queued call had a `Promise<Amount>`. An upgrade with `--allow-removed-methods` gave `Amount` a migration step, and 700 cents read as 7.

**Cause.** The [rules for messages](changed-messages.md) stopped at a promise. Its value was compared as an outcome, whose breaks the flag permits in a method's
signature.

**Fix.** The comparison records that the promise or resolver is part of a message. An outcome ignores unknown fields, so a renamed field or a lost alias is
refused too, if the reader would get a default. The flag still permits a change after which no old value decodes.

**Tests.** `promised_argument_that_still_decodes_must_keep_its_meaning`, and the reproduction `state/promise_argument_step`.

**Cost.** Such a change needs a new name for the parameter or the method.
