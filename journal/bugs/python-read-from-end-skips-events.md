# A Python read from `end` skipped events when its node failed

**Found by** a model acting as tester, with `applications/python_read_from_end_skips_events`. A read from `end` had waited for 2 s when its node was cut off. The consumer never got 20 of 20 later events, and no error.

**Cause.** The client repeats a read on the next node, because a read changes nothing. But a read from `end` without a cursor then has a later end.

**Fix.** The client first takes the cursor without a wait, and then waits with it. Making the node answer every such read at once was rejected: HTTP and gRPC callers see their failures, and may rely on the wait.

**Cost.** One more round trip for such a read. A failure during that round trip still moves the end, to a time within the call.

**Test.** The script, which failed before the fix.
