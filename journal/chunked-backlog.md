# A backlog of large messages reads as stalled

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Over links with a delay of 20 ms, 16 payers each committed a document of 1 MB and then a payment. The escrows' timers were set afterwards. In each of 3 runs all 16 timeouts
ran after about 3.3 s, up to 7.5 s before the payments. With the same bytes in messages of 3 KB, every timer waited.

**Cause.** `move_queued_item` reports progress only when an item leaves its queue, and not for a chunk. Flows take turns by chunks, so all of their heads leave at about the same time.
Until then the peer gets no report, and `find_stall_time` forgets its flows after 3 s.

**Open.** No fix was attempted. A chunk could repeat its flow's report, or refresh `arrival_times` in the receiver.

**Test.** `known/chunked_backlog_reads_as_stalled`, an expected failure.
