# Old modules are refused, and their data opens whole

## Problem

Release 0.3 ran modules of the 0.1 and 0.2 SDKs, and tried to make them as safe as new ones from outside. It ran them on
synthetic records to test migration steps, ran them at two fake times to find defaults that read the clock, and counted
`Map<` in their type names to guess whether two value types shared a name. Each guess had a counterexample. Ten expected
failures needed such a module, and six of them lost data or gave a wrong answer: a wrapped integer, a misspelt argument that
was ignored, 7 shares migrated into 700.

## Options

| Option | Result |
|---|---|
| Add a probe for each counterexample | Tried through 0.3. The kernel cannot see what code does, so the list has no end. |
| Warn, and keep running them | Leaves the wrong answers under default settings. |
| Refuse to open a store that has one | A user whose source is lost could never reach the data of the other components. |
| **Suspend the component, and accept an upgrade** | Chosen. It deletes about 800 lines of probes, and keeps inference and the checks of hidden types, which an upgrade *from* such a module needs. |

## Decisions

**The engine refuses the module.** A delivery therefore pays nothing, and the upload, a spawn, an upgrade, a rollback and the testkit
share one refusal. A module is old if it has the Rust SDK's retry handler and declares no receivers. Modules of other SDKs are not affected.

**No conversion writes the suspension.** The first plan set each component's status while converting the shard. But that table also holds every
exit record, 20 million after a busy day, and the shard is stopped meanwhile. `list` derives the status from the module's stored manifest instead.

**The node's check avoids that table too.** It reads the small table of module uses, and the stamps, which only live components have.
A component that last started under 0.1 has no stamps. It shows as a use of an old module that no stamped component accounts for, and only then is the
large table scanned. So a store whose old modules are only rollback targets starts at once. On a 0.3 store with 102,000 live and 102,000 terminated
components on one node, the start took 0.72, 0.67 and 0.71 s of CPU time with the check, and 0.43, 0.43 and 0.46 s without it.

**The node's check is not enough.** Each node sees only its own replicas. One can refuse while another has converted its store, and then there is no way back
to 0.3. So `recount` of the backup, which the procedure takes anyway, makes the same check for the whole cluster before any node stops.

**A spawn may still use a module without layouts.** A deployed component can hold the hash of such a module of another SDK, and a spawn has no
stored data to misread. Every upgrade needs layouts.

**A pending context of an old module counts as built by a freed object.** Releases 0.1 and 0.2 did not record frees, so adding `self` to a handler of the root's kind
ran a subaccount's timer on the root. The stamp keeps naming the old module until the context ends, so a rebuild in between does not hide it.

## Costs

- The rebuild is an ordinary upgrade, so it rejects promises whose resolvers are not durable. The tests of the released stores assert that rejection.
- A rebuild needs `--allow-removed-methods` while a handler with `self` of the root's kind is pending, because the old module does not say that it had `self`.
- The testkit's scenarios need records that the 0.1 SDK wrote. They rename the retry handler in the module's bytes, so the product has no switch that runs old modules.

## The restart from 0.3

The audit's `release-restart` stops three nodes of 0.3 under load, starts the new binary, and kills the first node that converts a shard. In one run, on a machine with a load
average near 200, keyed calls stalled for 2.7 s and the checker passed on 3,047 operations. Its tables are small, so it says nothing about the conversion of large ones.
