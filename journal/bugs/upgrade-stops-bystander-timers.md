# A hub's upgrade stopped the timers of a bystander with many watchers

**Found** by a model acting as tester. A hub with 10,000 watchers of one promise was upgraded. An unrelated market in its shard, with 300 watchers of its own, had no heartbeat for about 10 s,
and confirmed a trade after its deadline. With 200 watchers nothing was late.

**Cause.** A due timer waits for each cascade of settlements that can reach one of its component's watchers. One step examined at most 256 watchers, and a component with more was assumed to be reached.
The fan-out of an upgrade's rejection is paced by its retries, so it lasts as long as the storm.

**Fix.** The search continues in further steps, until it has read every watcher or the cascades have ended. All timers that were due together share it.

- Those steps are in the class `Retry`. In the foreground, a component with 100,000 watchers and a frequent unordered timer would saturate the worker, and leave the storm 7% of it.
- One step reads a whole chain of followers. The first version could pause within one, and a cascade that passed that point meanwhile would have been missed. Reading the code found that.
- Ignoring an upgrade's fan-out was the other option, since an ordered timer may pass such a rejection. It would not help against a large fan-out of a result, and it was [undone before](../design/storm-batching.md#fan-out).

**Test.** `timer_of_a_component_with_many_watchers_waits_only_for_a_fan_out_that_reaches_one` in the kernel's `storms.rs`. Without the fix, the unrelated timer fired after 1,718 of 4,000 retries.
On real nodes, the original script then measured a longest gap of 111 ms between heartbeats of 100 ms.

**Cost.** While a cascade is pending, each group of due timers reads its component's watchers and their promises once, in the background.
A chain of more than 256 followers within the shard is still assumed to be reached, and so is every unsettled promise while a monitor or a retried call's result is being served.
