# Cycles crawled on the overdraft

Found by the simulator, which a model ran at `c0f0042`: seeds 3521 and 32228 made no progress within 180 s.

Both were taken for cycles that needed more than their credit. A trace showed another cause: a component's handlers scheduled further handlers, and so waited for the credit of their own lane. That sink reported no wait chain, so this cycle was never detected. It now reports the chains of its two lanes. With that change applied to `c0f0042`, the seeds pass in 26 and 53 simulated seconds.

Separately, a cycle's credit covered 2,048 messages in all, which for small ones is less than the ordinary credit. That limit now applies to each of its up to 128 credits. The cost: an endless cycle of small messages stores up to 262,144 of them for each sink. The same rate for notifications failed `component_that_multiplies_its_timers_is_throttled`, so they get an eighth of it.

A cycle that needs more still runs on the overdraft, and a large one waits up to a minute for its credit to grow. The kernel cannot tell it from an endless one, so some bound must remain. For the same reason the test of a growing cycle keeps its bound of 60,000 rounds: the earlier 2,000 need all credit at once, which the test of an endless cycle forbids.

Seed 2775 was a fault of the simulator. It crashed a restore's client more than 8 times within a minute, and panicked at the documented refusal of a ninth cut. It now repeats the attempt, as an operator would, within the same time limit.

Tests: `handlers_that_wait_for_their_own_credit_get_the_credit_of_a_cycle`, `cycle_of_a_million_small_messages_finishes`.
