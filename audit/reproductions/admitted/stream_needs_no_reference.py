# test: fail
# test: fail --names
# known issue: Security
# trigger: A component appends to a stream that it does not own
# effect: It forges events, or uses up the shard's stream names.
# avoid: Check each event's module, and give untrusted components other shards.
"""A component that was given no reference must not affect another application's stream.

By default it appends to `trades`, and a consumer reads the event. The control omits the append.
With `--names`, 16 modules with different names create 64 streams each, after which the exchange's first append to `trades`
traps. Its control has 15 modules.
"""

import sys
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, build_module, run_reproduction

from audit.builds import compile_module


def exhaust_names(cluster):
    for index in range(15 if IS_CONTROL else 16):
        module = compile_module(BINARY, Path(__file__).with_name("escrow.rs"), package=f"tenant{index}")
        cluster.deploy_component(f"tenant{index}", module)
        cluster.call_method(f"tenant{index}", "create_streams", prefix=f"tenant{index}", count=64)
    result = cluster.run_command("call", "exchange", "append_trade", '{"text": "trade"}')
    return result.exit_code != 0, f"the exchange's append got {result.stdout or result.stderr}"


def reproduce():
    module, cluster = build_module("escrow"), Cluster(1)
    exchange = cluster.deploy_component("exchange", module)["component"]
    if "--names" in sys.argv:
        return exhaust_names(cluster)
    cluster.deploy_component("tenant", build_module("escrow", "unmarked"))
    cluster.call_method("exchange", "append_trade", text="trade")
    if not IS_CONTROL:
        cluster.call_method("tenant", "append_trade", text="forged trade")
    events = [(event.component, event.body) for event in cluster.connect_client().read_stream("trades", None).events]
    return events != [(exchange, "trade")], f"{exchange=} {events=}"


run_reproduction(reproduce)
