# A repeated `deploy` ran `#[init]` twice

**Found by** a model acting as tester, who pressed Ctrl-C while the nodes compiled the module.

**Symptom.** A live component had no name. Repeating the command created a second one, and both had sent their start messages.

**Cause.** The spawn and the binding of the name are commits of different groups, and nothing linked them.

**Fix.** A deployment first reserves the name in the control group, with the shard and a random key of its spawn. The shard records the
component under that key. A deployment that finds a reservation asks that shard to cancel the key. Either the spawn is refused from then
on, or its component gets the name. The command [finishes](delayed-reservation.md) the reservation after it has printed its result.

The first version removed it with the binding, and ignored a spawn whose component had terminated. Another model showed that a contract
which pays and exits then paid twice. A repetition also exited with 0 at first, until the audit's `concurrent-deploys` showed several successes for one name. Failing instead [broke retry loops](deploy-retry-loop.md).

Reusing the first run's key was rejected without being built: the second run may have another module or shard, and could not know which
of the two had committed.

**Tests.** `crates/cli/tests/clients/interruptions.rs`, and the reproduction `operator/interrupted_deploy`.

**Cost.** Two more commits of the control group and one permanent row in the shard for each deployment. An interrupted deployment's name
cannot be deployed while its shard is unavailable. The component has no name until the command is repeated.
