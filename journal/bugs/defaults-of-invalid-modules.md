# The defaults of an invalid running module were not compared

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Nodes of release 0.2 deployed a module without overflow checks. After the nodes' upgrade, its replacement changed an idle limit from 1000 to 5000.

**Cause.** `load_running_defaults` ignores the error of [loading that module](modules-deployed-under-0-2.md), so its defaults remain undeclared.

**Fix.** The engine returns the manifest of a module that only lacks overflow checks, and the kernel stores its default values. The module still never runs a delivery.

**Test.** The reproduction `state/module_deployed_under_release_0_2 --wrapping-default`.
