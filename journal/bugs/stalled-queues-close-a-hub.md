# A stalled queue closed a healthy hub

Both were found by a model that tested [admission by trace](../design/entry-points.md) on real processes. Neither gave a wrong answer: no refused call had an effect.

## An account that is suspended during its overload

- **Symptom.** A hub sent to ten accounts. One was overloaded, and an operator suspended it. For the 25 s that the run went on, the hub refused 86 to 97% of 200 calls/s, although nine in ten were for idle accounts.
- **Cause.** A queue is judged only at a departure, and predictions ignored the overload's expiry. So a queue that stalled while it was overloaded stayed so, and each message that reached it closed the hub's method for another 500 ms.
  The flow queues for a shard that fails during an overload use the same code.
- **Fix.** A prediction respects the expiry. After 3 s without a departure, only its bytes limit such a queue, like one that stalled without an overload.
- **Test.** `admission::stalls` in the kernel had 535 refusals in 3 s at 200 calls/s, and now has none.

## Spawns that wait for a module

- **Symptom.** With the control group down, about 100 spawns of a module that no shard had fetched were waiting. The hub then refused 99% of the trades of a module that was stored, until the control group returned.
- **Cause.** The waiting spawns counted as the backlog of their shard's spawn queue. The spawns that passed them were its departures, so the arrival rate was taken for the service rate, and the backlog never shrank. Each refusal lowered that rate further.
- **Fix.** A spawn that waits for its module leaves the measured queue, without counting as a departure. It still makes its shard [report full load](../design/spawn-placement.md).
- **Rejected, by reasoning.** A lane for each parent and module: an empty lane still waits for one turn of each blocked lane.
- **Test.** `admission::trades::spawns_that_wait_for_the_registry_do_not_close_a_hub_whose_module_is_stored` had 396 refusals of about 450 trades, and now has none.

## Left open

A suspended account still closes its hub once its queue is full, at about 16,000 messages of that hub: 88% of 500 calls/s to ten accounts were refused until the resume.
A method is refused whatever its arguments, and nothing else bounds that queue. `known/suspended_account_closes_hub` had 76 of 100 calls for a healthy account refused.
