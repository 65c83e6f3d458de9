# The lifecycle workload

## Problem

[`settlement`](settlement-workload.md) spawns nothing under load and sets no deadline, so it missed every cost that grows with spawns, exits, proofs and timers.
The new workload must run for 20 million trades, and on release 0.3 too.

## Decisions

The alternatives were reasoned about, not built, except where a failure is described.

| Chosen | Alternative | Why |
|---|---|---|
| The contract has an ordered timer, sends both decisions, and exits. The accounts refund on its proof. | `Decision<T>` | 0.3 lacks its syscall. Messages before an exit also give the oracle a "last message" that a proof must follow. |
| The hub watches the spawn, and forwards the client's resolver. | Pass the resolver to the contract's `start`, which saves two of seven commits | It is how the manual spawns, and it leaves watchers and durable resolvers on the hub during its upgrade. |
| A script copies the generator into 0.3's source tree. | Drive 0.3's nodes with today's client | The client library and the SDK are part of what is compared, and the product would need 0.3's protocol. The price: these files use only what both releases have. |
| Each account sums a hash of every finished leg, and each generator the same from its results. | One history event for each leg | The checker needs 50 bytes for each trade, and the accounts would need a log. A digest names the account, but not the trade. |
| A holder's new names must ascend. | A set of all names | It needs no memory. It is stricter than the guarantee, and true of both releases. |
| `--rate` counts trades. | Six messages for each | Every target is in trades, and so are ramps. |
| An unconfirmed trade's latency excludes its deadline. | A class of its own with the full latency | 2% of all calls would have set every p99 to 2 s, and broken `--max-p99-ms`. |

The generator itself keeps 12 bytes of latency samples for each trade.

## The oracle

`crates/bench/src/lifecycle/tests.rs` runs the real components on the kernel, and plants six errors: legs that disagree, a leg that finishes twice, two wrong results that cancel out in the balances,
a contract that has not exited, a proof without a last message, and a name that is issued again. A run with a deadline of 1 ms shows the seventh.

## Losing an unrelated shard

Shards share their nodes in groups of three, so stopping a majority of one stops them all.

**What failed:** we first added three nodes and their shards after the deployment, which needed nothing from a workload. The balancer moved used replicas to the empty nodes before the new shards existed, in some runs
only, and no pair of nodes could then be killed. Now the two nodes are chosen first, and the workload deploys around their shards. Contracts are still placed by the kernel, so they can enter them.
