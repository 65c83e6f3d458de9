# test: fail
# known issue: Lost data and wrong answers
# trigger: A move gathers components of one module that use over 64 streams in all
# effect: Appends to a stream that a component already uses trap.
# avoid: Keep a module's streams below 64 in the whole cluster.
"""A component that appends to its stream must still do so after a move, or the move must be refused.

Two shards have 40 markets each, with one stream for each market. `drain-shard` moves those of shard 1. With
`--automatic`, all markets send quotes to a component of shard 2, and automatic placement moves them. With `--return`,
each market of shard 1 appends once in shard 2 and returns, and a new market of shard 2 then appends. The control moves
nothing.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, log_event, refer_to, run_reproduction, wait_until

NAMES = [f"market-{index}" for index in range(80)]


def reproduce():
    module, cluster = build_module("market"), Cluster(3, shard_count=2)
    for index, name in enumerate(NAMES):
        cluster.deploy_component(name, module, index % 2 + 1, stream=name)
        assert cluster.call_method(name, "record_trade") == 1
    if "--automatic" in sys.argv:
        cluster.deploy_component("exchange", module, 2, stream="exchange")
        for index, name in enumerate(NAMES):
            if not IS_CONTROL:
                cluster.query_json("move", name, "--shard", index % 2 + 1, "--no-pin")
            cluster.call_method(name, "start_quoting", exchange=refer_to("exchange"))

        def count_moves():
            return cluster.sum_metric("vatwork_shard_move_count(?:_total)?")

        wait_until(lambda: count_moves() >= 40, 15 if IS_CONTROL else 90, 2)
        log_event(f"move_count={count_moves()}")
    elif "--return" in sys.argv:
        for name in NAMES[::2] if not IS_CONTROL else []:
            cluster.query_json("move", name, "--shard", 2)
            cluster.run_command("call", name, "record_trade")
            cluster.query_json("move", name, "--shard", 1)
        cluster.deploy_component("new-market", module, 2, stream="new-market")
        NAMES.append("new-market")
    elif not IS_CONTROL and (drain := cluster.run_command("cluster", "drain-shard", 1)).exit_code:
        log_event(f"the drain was refused: {drain.stderr}")
    results = [cluster.run_command("call", name, "record_trade") for name in NAMES]
    failures = [result.stderr for result in results if result.exit_code]
    return failures, f"{len(failures)} of {len(NAMES)} markets fail: {failures[:1]}"


run_reproduction(reproduce)
