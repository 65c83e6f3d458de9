# A restarted release completed while the first attempt's canary trapped

**Found by** a model acting as tester, on real processes.

**Symptom.** A release was aborted or interrupted during its soak, and started again. It exited with 0 while the first canary trapped 68 times.

**Cause.** A release selects only the components that do not run its module yet, and observes only its targets.

**Fix.** Each search also adopts the selected components to which an earlier, unfinished release has given the same module. Their traps count
from the start of their incarnation, and a rollback knows their previous module. The first version counted them as upgraded, which [was wrong](adopted-canary-passes-release.md). A component with which a release has completed is not adopted again, so repeating a finished release stays without effect.

Refusing the start, as [after a halt](repeated-start-passes-halt.md), was rejected: aborting and starting again is how an option is changed, and an irreversible release would have had no way forward.

**Test.** `repeated_release_observes_and_restores_the_canaries_of_an_unfinished_one`, after an abort, an interruption and a restart. The abort was seen to fail with the fix disabled.
`rollback_of_a_tag_restores_what_the_tags_other_rollouts_have_given_its_module` now begins with a completed release, so that it still covers a component that the second release does not adopt.

**Cost.** A search lists the rollouts. A halt that `resume --force` has accepted halts the repetition again.
