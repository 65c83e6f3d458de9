# A backlog of large messages reads as stalled

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** Over links with a delay of 20 ms, 16 payers each committed a document of 1 MB and then a payment. The escrows' timers were set afterwards. In each of 3 runs all 16 timeouts
ran after about 3.3 s, up to 7.5 s before the payments. With the same bytes in messages of 3 KB, every timer waited.

**Cause.** `move_queued_item` reports progress only when an item leaves its queue, and not for a chunk. Flows take turns by chunks, so all of their heads leave at about the same time.
Until then the peer gets no report, and `find_stall_time` forgets its flows after 3 s.

**Fix.** A turn of any queue repeats the reports for its peer, if that has had none for 0.5 s. That also covers a flow whose turns are rare because unreported flows share its link.
The receiver measures the 3 s in service time, so its own pause is no stall of the sender. Those two cases were found by reading, and have no test.

**Cost.** Up to two reports a second for each reported flow, while no item leaves any of them.

**Option not taken.** Counting every segment as progress would hold a timer forever if the empty report of a flow was lost with its shard.

**Tests.** `timer_follows_a_message_whose_chunks_take_longer_than_the_stall_timeout` and `known/chunked_backlog_reads_as_stalled`.
