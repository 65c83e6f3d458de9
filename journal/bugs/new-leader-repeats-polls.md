# A new leader repeated a poll until its clock caught up

**Found by** the simulator, which a model ran: seed 9,695 on `834f90b` reported a busy loop just after an election.

**Cause.** A termination stores its service time, and its proof waits for a poll that begins after that time. The shard's stored
service time can be 100 ms older, and a new leader continues from it. The termination was then in its future. Each poll ended without covering it,
and the next began at once. Between two shards of one node a poll takes no simulated time; on real nodes the loop lasts up to 100 ms.

**Wrong guess.** That a deadline in the past kept the host awake without work. A trace of the tasks showed thousands of complete polls.

**Fix.** A poll begins only once the earliest waiting time has come.

**Test.** `new_leader_does_not_repeat_a_poll_for_a_termination_ahead_of_its_service_time`.
