# test: pass
# test: pass --fuel
"""No size of an argument may suspend a component whose method is empty.

The trigger is an argument whose decoding ends just below the memory limit, so that the SDK cannot load the object's
state. With `--fuel` it ends just below the fuel limit. A bisection finds it.
The control has at most a tenth of the elements.
"""

import json
import sys

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction

USES_FUEL = "--fuel" in sys.argv


def find_violations():
    module = build_module("fitting_arguments_suspend_component.rs", "v1")
    parameter, element = ("orders", {}) if USES_FUEL else ("sets", [1])
    max_count = (65_000 if USES_FUEL else 260_000) // (10 if IS_CONTROL else 1)
    low, high = 0, max_count
    with Cluster(1) as cluster:
        cluster.deploy("escrow", module)
        path = cluster.directory / "arguments.json"
        while high - low > 1:
            count = (low + high) // 2
            path.write_text(json.dumps({parameter: [element] * count}))
            try:
                cluster.run("call", "escrow", f"submit_{parameter}", f"@{path}", "--timeout", 60)
                low = count
            except CommandError as error:
                if "suspended" in (status := cluster.run("list")):
                    return [f"element_count={count} suspends the component: {status}"]
                assert "exceeded a limit" in str(error), error
                assert ("all fuel consumed" if USES_FUEL else "exceeds the limit") in str(error), error
                high = count
    assert IS_CONTROL or high < max_count, "no call exceeded a limit"
    print(f"element_count={low} is accepted")
    return []


run_reproduction(find_violations)
