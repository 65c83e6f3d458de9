# The settlement escrow looped on a lost contract

**Found by** a model acting as tester, who lost a contract's shard with `replace-shards` and then terminated the hub.

**Symptom.** One escrow had 123,315 deliveries and grew by 15.8 MB in 5 s, without a request.

**Cause.** One handler took both the hub's answer and the kernel's, and answered every unusable one with a new monitor. The monitor of a lost
component is rejected at once.

**Fix.** The monitor has its own handler, which does not retry. The contract's legs stay locked, because it may have committed a trade's other leg.

**Test.** The reproduction `libraries/settlement_loops_on_lost_contract`.

**Cost.** None.
