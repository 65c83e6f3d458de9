# Only marked entry points suspend

**Problem.** `on_trap = suspend` covered a whole component, so whoever could make any method trap stopped it for everyone. Three fixes tried to tell the sender's traps from the author's: a flag that
the SDK set while it decoded, a rule that blamed arguments which had used over half of the memory or fuel, and a second delivery of a notification without its value. Models acting as testers got past each:
with [a large state](../bugs/arguments-suspend-large-state.md), [a result that just decodes](../bugs/costly-result-suspends.md), and [an error](../bugs/costly-error-suspends.md).
The last counterexample ends the approach: one valid `amount` that overflows a sum looks exactly like the author's bug.

**Decision.** The author says which methods and handlers must complete. The manifest lists them, and the kernel reads the list only after a trap. All three heuristics are deleted, and with them one host call in each message's delivery.

| Option | Result |
|---|---|
| Also refuse arguments and results above 64 KiB before a marked delivery | Planned, and rejected without being built. It bounds nothing: the result of `costly_result_suspends_watcher --decodable` has 28 KB, because a decoded size depends on the type. And it would turn a valid large step after a commit point into a dead letter, which a proof then overtakes: a wrong release of funds in place of a stall. |
| Keep the decoding flag, which is exact, beside the marks | Keeps the reason `InvalidArguments`, and protects deployed 0.3 modules from the plainest case. But it is a second mechanism with a repeated delivery, and protects no marked method from a valid argument. |
| Let `on_trap = suspend` mean "mark everything" | No source would change, so no escrow would be fixed. |
| Let it mean nothing | An SDK update would silently turn an escrow's `commit_leg` into a dead letter. |
| **A compile error that names the attribute** | Chosen. An author can still just delete the option, so an upgrade warns of every entry point that stops suspending. |

`TrapPolicy` gained a variant, so stored manifests need no conversion, and a node of 0.3 refuses such a module instead of ignoring its marks.

The SDK's handlers for `retry_on_upgrade` and for a decision's deadline cannot know which step they continue, so they are marked if anything is. They decode nothing that a counterparty chose.

**Cost.** A deployed 0.3 module with `on_trap = suspend` counts as marked throughout, and arguments that are costly to decode suspend it again until it is rebuilt. An unmarked handler whose value exceeds a limit
leaves a dead letter, where it got `InvalidResult`; that callee could as well never answer.

**Revised.** The flag is back, with [a budget for decoding](decoding-budget.md), because [any caller of a marked method could suspend it](../bugs/argument-suspends-marked-method.md).

**`vatwork resume`** printed "is running" although the held event trapped again a moment later. It now waits up to 5 s for the next delivery, and fails with the new reason.

**Tests.** `crates/testkit/tests/state/must_complete.rs`, `resume_fails_if_the_trapped_event_suspends_its_component_again`, and the three reproductions above.
