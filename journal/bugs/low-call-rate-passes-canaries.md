# Four times the errors passed at a low call rate

**Found by** a model acting as tester, on real processes.

**Symptom.** At 2 calls a second, 40% failures against 10% passed after two minimal soaks. The table said `passed` for 4 failures in 8 deliveries.

**Cause.** `Passed` meant only that harm was unproven, and a verdict that stayed inconclusive passed too.

**Fix.** **Only in part.** A failure rate above its limit is inconclusive, whatever the sample, and extends the soak. At the end of the extension, the score that used to extend it (2.5) halts the rollout.

Passing only when an upper confidence bound is within the limit was not built: without failures in the baseline, the limit of 1% takes about 250 deliveries of each method to the canaries, so every
rarely called method would halt every release. A handful of deliveries can therefore still pass by chance. The expected failure `operations/low_call_rate_passes_canaries` now sends
two calls that succeed, instead of random ones, so that its result does not depend on luck.

**Test.** `failure_rate_above_its_limit_extends_the_soak_and_then_halts`, which was not run without the fix. Of the nine simulated good versions, "little traffic" and "empty accounts without earlier figures" now halt in 2 of 200 rollouts, instead of 0.

**Cost.** More soaks are extended, and a rare method that fails at its only call can halt a good version.
