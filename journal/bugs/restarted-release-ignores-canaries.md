# A restarted release completed while the first attempt's canary trapped

**Found by** a model acting as tester, on real processes.

**Symptom.** A release was aborted or interrupted during its soak, and started again. It exited with 0 while the first canary trapped 68 times.

**Cause.** A release selects only the components that do not run its module yet, and observes only its targets.

**Fix.** Each search also adds, as upgraded, the selected components whose current incarnation an earlier, unfinished release of the same module has started. Each keeps that release's target, so its traps count
from that upgrade, it fills the first stages, and a rollback knows its previous module. A component with which a release has completed is not adopted again, so repeating a finished release stays without effect.

Refusing the start, as [after a halt](repeated-start-passes-halt.md), was rejected: aborting and starting again is how an option is changed, and an irreversible release would have had no way forward.

**Test.** `repeated_release_observes_and_restores_the_canaries_of_an_aborted_one`. Seen to fail with the fix disabled.
`rollback_of_a_tag_restores_what_the_tags_other_rollouts_have_given_its_module` now restarts its first canary, so that it still covers a component that the second release does not adopt.

**Cost.** A search lists the rollouts. A halt that `resume --force` has accepted halts the repetition again. A repetition that finds every component upgraded now soaks once.
