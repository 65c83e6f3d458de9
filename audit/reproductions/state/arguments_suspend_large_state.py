# test: pass
"""No size of an argument may suspend a component whose method is empty, and works with a small argument.

The trigger is a state that needs over half of a delivery's memory, and an argument that needs less than half.
The control's state has 2,000 sets.
"""

import json

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def find_violations():
    module = build_module("arguments_suspend_large_state.rs", "v1")
    with Cluster(1) as cluster:
        cluster.deploy("escrow", module, term_count=2000 if IS_CONTROL else 130_000)
        cluster.call("escrow", "submit_sets", sets=[[1]])
        path = cluster.directory / "arguments.json"
        for count in range(10_000, 180_000, 10_000):
            path.write_text(json.dumps({"sets": [[1]] * count}))
            try:
                cluster.run("call", "escrow", "submit_sets", f"@{path}", "--timeout", 15)
            except CommandError as error:
                if "suspended" in (status := cluster.run("list")):
                    return [f"set_count={count} suspends the component: {status}"]
                assert "exceeded a limit" in str(error), error
        cluster.call("escrow", "submit_sets", sets=[[1]])
    return []


run_reproduction(find_violations)
