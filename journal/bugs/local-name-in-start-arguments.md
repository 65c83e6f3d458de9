# A `$ref` in start arguments passed another object

Found by a model acting as tester, on real processes.

**Symptom.** `deploy` or `upgrade` with the `$ref` that `call --session` had returned exited with 0. The component got another object, once an `Admin`.

**Cause.** Only `call` refused a local name outside its session. The other commands looked it up in their own session.

**Fix.** Every command but `call --session` refuses a local name when it reads its arguments.

**Test.** `local_name_is_refused_outside_its_session`.
