# `--shadow` passed a version whose deliveries it had left out

**Found by** a model acting as tester, on real processes.

**Symptom.** The new version of a method trapped, and `--shadow` exited with 0 without listing it. Either the old version took over one slice of fuel, or the component had set a timer whose handler the new one lacked.

**Cause.** A comparison that could not run produced no finding.

**Fix.** It produces `not_sampled` with the method's name, and the command fails if a method has no other sample. Failing at any such finding was rejected: one long delivery among thousands would fail every run, although
a run compares only a sample anyway. Giving the old version more fuel was rejected too, because a sample cannot yield its shard's thread.

**Test.** `shadow_run_reports_the_deliveries_that_it_cannot_compare`, and `releases/shadow_skips_deliveries` for the command. The former was seen to fail with the fix disabled.

**Cost.** A module with a method that always takes over 10⁶ fuel cannot pass `--shadow` while that method is in use.
