# Three simulator seeds failed after the fixes to proofs and recovery

**Found by** a model, in seeds 0 to 14,999 on `834f90b`. All of seeds 0 to 39,999 had passed on `9ffa241`, so the first guess was three
regressions. Only one was. A seed reproduces only on its commit.

| Seed | Symptom | Verdict |
|---|---|---|
| 9,695 | A new leader takes 100,000 steps at one instant. | A regression: [repeated polls](new-leader-repeats-polls.md) |
| 9,367 | A saved call is refused with "node=9 has been removed". | An older bug: [a removed node's refusal](removed-node-refuses-saved-call.md) |
| 6,771 | A shard still has work 180 s after the faults stop. | Not a fault of the system |

Seed 6,771 looked like a [cycle on its overdraft](cycle-credit.md), because deliveries came in bursts about 15 s apart. A trace of the tasks showed
that one flow queue moved once in every round trip of 200 ms, without a pause. The seed combines a credit of 4,000 bytes, which gives
queued items a window of 1,000, with chunks of 512 bytes, a link of 60 ms and messages of up to 100,000 bytes. That channel carries about 5 KB/s.
With the limit raised for one run, the seed passed every check after 291 simulated seconds in all. The limit stays at 180 s, so such a seed can
fail again: look for that combination in its scenario first.
