# Checking tens of millions of calls

## Problem

A benchmark figure counts only if its run passes the checker, so the checker sees every call of runs with tens of
millions. Replies to one component reach several generator threads on several machines, with no common clock.

## Options

Only the third was built; the first two were reasoned about.

1. **Search for a linearization of timestamped requests and replies.** It needs no help from components, but the search
   is exponential in the number of concurrent calls, and one hub has thousands in flight.
2. **Let components check sequence numbers themselves.** It is cheap, but a component whose state was rolled back has
   forgotten the evidence. It is kept (`StreamReceived`) for streams between components, against the sender's own count.
3. **Let each reply carry the component's delivery counter.** That number is the linearization, so the check is two radix
   sorts for each component. A rollback repeats a number, and a duplicate delivery leaves one that no reply accounts for.
   Event order does not matter, so histories merge by concatenation.

Checking each counter's total would have added 16 bytes to each delivery. The checker instead sums
`hash(state after) - hash(state before)`, which telescopes, so it keeps one word for each counter.

## Measurements

Synthetic histories with two events per call and targets in rotation; release build, one run each, on a shared 32-core
machine with a load average of 36.

| Calls | Components | Encode and write | File | Check | Peak RSS |
|---|---|---|---|---|---|
| 3M | 6,000 | 83 ns/call | 72 MB | 1.0 s | 53 MiB |
| 30M | 6,000 | 80 ns/call | 746 MB | 15.4 s | 622 MiB |
| 30M | 1 | 73 ns/call | 921 MB | 5.3 s | 917 MiB |

With one component, the radix sort's buffer doubles the 16 bytes per delivery.

## What went wrong

- The first `chain` run reported 49,736 violations. The fault was in the workload: it shuffled the counters after
  spawning them, so their numbers no longer matched their chains.
- A settlement run whose audit had failed was reported as losing all funds, because no closing balance had been read.
  A history without any closing balance now leaves conservation "not exercised".

## Evidence from inside components

The audit found that no workload recorded `StreamReceived` or `StateObserved`. The receipts of `chain` already ordered
the messages between its counters, but they return through the kernel under test. Each counter now also numbers its
messages for its successor to check. A summary used to replace the count of receipts, which would have hidden a missing
one, so the checker takes the lower count.

`settlement` samples fixed fields with two calls to the hub and to each upgraded account. Our first sample included the
approved contracts, and the checker rightly reported a change: a termination removes one.

## Outcomes without a cause

The checker accepted any fulfilment, because the decider might have given it before the upgrade, and any ordinary rejection
of a promise that was not orphaned. A kernel that fulfilled orphaned promises, or rejected a terminated decider's promises
with the wrong kind, would have passed G3. Each outcome now needs the decider's own event. `settlement` already recorded
its fulfilments, and its deciders reject nothing.

## Details as of 0.4

`vatwork_checker::Event` documents each observation. Pass events to `Checker::observe` in any order, then call
`Checker::finish`. The history must be complete: record the final counts only when no message is in flight.
Memory is linear in the history, which for `lifecycle` has only one digest for each account.
