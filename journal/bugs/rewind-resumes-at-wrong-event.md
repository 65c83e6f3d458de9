# `allows_rewind` repeated a partition, or skipped one

**Found by** two models acting as testers. A consumer read one event of a restored cluster, and the archive was restored again: it then got all 100 earlier events a second time.
With the cursor of another installation, it skipped every existing event in about half of the clusters.

**Cause.** A shard resumed after its newest epoch that precedes the position's, within the position's generation. If it had no such epoch, it resumed at the start, because a position does not say
where its generation branched off. And all installations begin with generation 0, so their random epochs compared as if they were of one history.

**Fix.** The cursor keeps its last position in each of four earlier generations, and falls back to those in turn. They follow the old fields, so stored cursors keep their meaning.
Resuming where the shard's own generation began was rejected: if the cursor's generation came from an earlier cut, that skips events.
A shard infers an order from epochs only for a generation that has ended in its history.

**Limits.** A cursor that 0.4 advanced into a later generation has no ancestors, so it can still repeat events. After disks were rolled back without a new generation, a cursor in a lost epoch
now repeats the partition. Another installation's cursor can still skip events in a cluster that has itself been restored or recovered, after one `cursor_invalidated`; that needs the cluster's identity in the cursor.

**Tests.** `rewind_past_whole_generations_repeats_and_skips_no_event`, which fails without the fix, and `position_of_another_cluster_resumes_at_the_first_event`, which was not run without it.
