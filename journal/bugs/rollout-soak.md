# A soak passed without evidence

**Found by** models acting as testers.

**Symptoms.** After `resume --force` and a rollback of the canary that had trapped, ten new traps did not halt the rollout. A soak in
which no canary had a delivery released the module to every component.

**Causes.** The trap count summed only the components that still ran the rollout's incarnation, so it could fall below the accepted count.
Termination lost a component's traps too. The soak checked only for traps.

**Fix.** The history keeps an incarnation's trap count when it ends, so the sum does not fall. The driver samples the canaries' delivery
counts, and halts unless one that keeps the new version has had a delivery. `resume --force` accepts that halt. Waiting for a delivery
instead was rejected, because an unattended command would never end.

The traps of a component that is lost with its shard do leave the sum, and cannot be known. So such a loss halts the rollout,
and `resume --force` stores the number of losses with the new sum. `operator/lost_shard_hides_rollout_traps` tests it.
The first fix exempted a rollout that tolerates no trap. A model acting as a tester showed that a canary can trap after the last check, which `--unchecked` now tests.

**Tests.** `crates/cli/tests/clients/rollouts.rs`, and the reproductions `operator/rollout_forgets_traps` and `known/idle_canary_passes`.

**Cost.** A rollout of idle components needs `--soak 0s`, `--canary 0` or `resume --force`.
