# Judging canaries by their methods

## Problem

A rollout halted only on failed upgrades and traps. In a delivery-versus-payment application of 300 accounts, a version that returned errors and one that was
45 times slower each reached every account with exit code 0. A good version returns errors too, and its accounts differ: an empty one refuses every debit.

## What is counted

The kernel counts deliveries, failures and CPU time for each method of each component, in the current incarnation and the one before. The counts are volatile,
and the driver continues them across changes of leader.

CPU time is the kernel's estimate from fuel and syscalls. The scheduler's clock was rejected: one preemption of 10 ms outweighs a thousand deliveries, and
the canaries run on other machines than their baseline. The estimate misses what costs time but no fuel, such as cache misses in the guest.

Counting reads no clock and writes no row. A loop over the two meters alone, with five methods and random components, took 49 to 62 ns for each delivery
with 2,000 components in a shard, and 318 to 378 ns with 100,000, where each is a cache miss. A delivery takes 2,400 ns in the sandbox alone.

## The test

| Option | Why not |
|---|---|
| Pool the canaries, and compare with the pooled others | One empty account among the canaries halts a good version, and one hot account among the others hides a bad one. |
| Compare each canary with its own past only | Errors that rise everywhere, as when a counterparty fails, halt a good version. A new leader has no past. |
| A Wilson interval | It trusts tiny samples: one failure of one delivery would refute a rate of 2%. |
| **Predict each canary from its past, shrunk toward the mean of all. Correct the prediction by the others' mean error, and widen it by their spread** | Chosen. Failures use the Chernoff bound, which holds for any count. |

The first three were reasoned about, not built. A check during the soak needs a score of 12, since there are many, and one at its end 7. A score of 2.5 extends the soak, and [0.5 has tightened that](../bugs/low-call-rate-passes-canaries.md).

The first version compared only mean CPU times. With one delivery in 50 taking 100 times as long, the mean's variance hid a slowdown of 45 in up to 45% of the
trials. The mean of logarithms finds that, but not a version that is slow only at times, so both are tested.

Halts in 200 simulated rollouts, with three canaries among 300 accounts, Zipf traffic of 6,000 deliveries in a soak (about 30 to each canary), and accounts whose CPU
times differ by up to 20 times. Run `cargo nextest run -p vatwork-rollouts --no-capture`.

| Version | Mean CPU time only | Both |
|---|---|---|
| Good, in nine scenarios: 5% or 50% errors, little traffic, empty accounts that stay or change, errors that rise everywhere, no past, no others, 1.5 times slower | 0 in each | 0 in each |
| Always fails, in five scenarios | 200 in each | 200 in each |
| Fails in a third of the deliveries | 198 | 198 |
| 45 times slower | 178 | 200 |
| The same with a fifth of the traffic | 111 | 200 |
| The same without a past | 165 | 188 |

What the first stage misses, the second sees with ten times as many canaries.

## Which components are canaries

Under Zipf traffic an arbitrary account has too few deliveries in 30 s, and the busiest carries a sixth of all. So the order starts below the busiest tenth, and that tenth comes last.
