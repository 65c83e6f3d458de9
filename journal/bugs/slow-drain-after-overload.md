# An overloaded benchmark took minutes to collect its last replies

**Symptom.** Two overloaded runs of `settlement` on 80 nodes [stayed in their last phase](../design/cost-of-flushes.md#settlement-under-overload) until a timeout ended them. A lost
reply in the new ordering code was the suspect.

**How it was found.** On 8 CPUs the phase took 10 s. On 6 it took 333 s, and the checker then passed, so nothing was lost. Meanwhile the hub's queue was empty, no kernel
refused a call, and the hub delivered 280 messages/s. The report counted 41 million refusals, all by the client's own window.

**Cause.** The load generator retries each refused operation after 1 s, so a backlog of 100,000 returns in bursts. After the stop time its loop did not yield during a burst.
The few calls that the window admitted therefore waited over 100 ms for the client's I/O task on the same thread. That is a sign of overload, which kept the window at its
minimum and so preserved the backlog. Release 0.3 has the same loop, and was run only once.

**Fix.** The loop yields after each batch, as it did before the stop time. `bench hub --rate 150000 --duration 15` on two CPUs shows the same fault:
its last phase took 87 s before and 7 s after, in one run each.

**Test.** `retries_after_the_stop_time_let_the_client_send_between_batches` in `crates/bench`.
