# Modules of the 0.3 SDK that nodes of release 0.2 deployed

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** After the nodes' upgrade, a component's upgrade changed an idle record's limit from 1000 to 5000.

**Cause.** The check used the layouts that 0.2 had stored, which lack the [values of defaults](idle-records.md).

**Fix.** If the stored layouts have defaults and no values, an upgrade loads the running module and stores the layouts that it declares. It does the same for
the new module.

**Test.** The reproduction `state/module_deployed_under_release_0_2`.

**Cost.** Such an upgrade may wait for the running module's compilation.

**Open.** Release 0.2 also accepts such a module [without overflow checks](wrapping-modules.md). After the nodes' upgrade its component is suspended, with the
reason in `inspect`, and calls wait until it is upgraded to a checked build. Nothing is lost. No fix was attempted, because running the module would commit
wrapped integers. The reproduction's `--wrapping` is an expected failure.
