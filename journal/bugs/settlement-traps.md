# Half a trade in the settlement example

**Found by** a model acting as tester, who filled a buyer's escrow to a storage quota of 1 MiB with audited trades.

**Symptom.** The seller's shares moved and the buyer's cash stayed locked. The caller got `Failed`, which means that the call had no
effect. When the contract closed, the buyer's cash was refunded.

**Cause.** `commit_leg` needs more space than `lock_leg`, so it could trap after the commit point. By default a trap rejects the call,
and nothing repeated it. A trap in `credit_funds` would have destroyed the leg, and one in `refund_leg` left it locked.

**Fix.** The example's escrow and the one in `docs/sdk.md` use `on_trap = suspend`. The message stays at the head of the queue, ahead of
the contract's termination proof, and runs after `resume` or an upgrade. The contract and the hub hold no funds, and a handler that traps
there becomes a dead letter that can be redelivered, so they keep the default.

Repeating idempotent transfers from the contract was rejected without being built: the contract can be terminated between two attempts,
so each escrow would also need a record of decided trades, whose write can trap too.

**Tests.** `examples/settlement/tests/components/traps.rs` fills the quota at every step of a trade, with and without a termination of
the contract. The reproduction `libraries/settlement_half_trade_at_quota` now accepts a trade that waits, resumes the escrows after the
contract has closed, and also requires that nothing stays locked.

**Cost.** An escrow that traps serves nothing until an operator acts.
