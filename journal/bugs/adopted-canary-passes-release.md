# An adopted canary passed a release that it had not tested

**Found by** a model acting as tester, on real processes, in the [fix that adopts canaries](restarted-release-ignores-canaries.md). No release had the first three.

| Symptom | Cause |
|---|---|
| A release was aborted, and started with other arguments. Those reached all others without a canary, and 7 of 8 accounts failed every call, despite `--rollback-on-halt`. | The adopted canary, with the old arguments, filled the first stage. |
| A repetition completed after a soak without a delivery. | One call before the abort counted as a delivery. |
| `--dry-run` passed, and the release halted at once for the adopted canary's trap. | A dry run adopted nothing. |
| A canary that `upgrade --restart` had restarted was not observed. The tester read this in the code. | Only the incarnation that the earlier release had started was adopted. |

**Fix.** One rule: an adopted canary can halt a release, and is never evidence for it. It fills no stage, and its deliveries pass no soak. Its methods are compared separately, because
its long history would otherwise dilute the failure rate of the release's own canaries. A dry run applies the driver's check to it. Its current incarnation is observed, whoever started it.

It is stored as skipped, with a fixed cause, so every count that decides a stage omits it without a change.

| Option not taken | Why |
|---|---|
| Adopt only if the arguments are equal | The soak without a delivery would still pass, and a canary with other arguments could trap unobserved again. |
| A new outcome, and a count of adopted targets | It changes a stored row, and clients of 0.4 could not read the status. |

**Test.** `repeated_release_tests_its_arguments_on_a_canary_of_its_own`, `delivery_to_an_adopted_canary_does_not_pass_a_soak`, `repeated_release_observes_and_restores_the_canaries_of_an_unfinished_one` and
`adopted_target_fills_no_stage_and_can_be_retracted`. They were not run without the fix. The tester's scripts for the first three symptoms fail without it.

**Cost.** Each repetition upgrades canaries of its own. An adopted canary keeps its earlier arguments. As in 0.4, a repetition that has nothing left to upgrade does not soak; it checks the adopted canaries once.
