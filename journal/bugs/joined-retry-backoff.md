# Loops that join two calls accumulate back-off

Found by a model acting as tester. After two rejections, one handler started over 16 retry loops, each of which joins two calls. Their delays passed the maximum of 1 s, although their number was constant.

Seventeen rejections without a permit mark the caller as one that multiplies its retries. Its handlers that make two calls then earn no permit, although a join makes only one watcher. So the state sustains itself, for all callees.

A handler now earns its permit if it makes only one watcher or message to itself, however many calls it makes.

**A stated limit:** the first rejection of each new loop still has no permit. If a handler that already backs off by 1 s starts 20 loops, the last one waits 19 s, once. At that point the kernel cannot tell it from a handler that multiplies its retries.

Tests: `backoffs_of_loops_that_join_two_calls_do_not_add_up`, `known/constant_retry_loops_accumulate_backoff`, and `loops_that_a_handler_starts_in_back_off_begin_one_each_second_and_then_keep_their_rate`.
