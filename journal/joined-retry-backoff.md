# Loops that join two calls accumulate back-off

Found by a model acting as tester. After two rejections, one handler started over 16 retry loops, each of which joins two calls. Their delays passed the maximum of 1 s, although their number was constant.

Seventeen rejections without a permit mark the caller as one that multiplies its retries. Its handlers that make two calls then earn no permit, although a join makes only one watcher. So the state sustains itself, for all callees.

**Open; no fix was tried.** Test: the expected failure `known/constant_retry_loops_accumulate_backoff`.
