"""No size of an argument may suspend a component whose method is empty.

The trigger is an argument whose decoding ends just below the memory limit, so that the SDK cannot load the object's
state. A bisection finds it. The control has at most a tenth of the elements.
"""

import json

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    module = build_module("fitting_arguments_suspend_component.rs", "v1")
    low, high = 0, 26_000 if IS_CONTROL else 260_000
    with Cluster(1) as cluster:
        cluster.deploy("escrow", module)
        path = cluster.directory / "arguments.json"
        while high - low > 1:
            count = (low + high) // 2
            path.write_text(json.dumps({"sets": [[1]] * count}))
            try:
                cluster.run("call", "escrow", "submit_sets", f"@{path}", "--timeout", 8)
                low = count
            except CommandError as error:
                if "suspended" in (status := cluster.run("list")):
                    return [f"set_count={count} suspends the component: {status}"]
                assert "exceeded a limit" in str(error), error
                high = count
    print(f"set_count={low} is accepted")
    return []


run_reproduction(find_violations)
