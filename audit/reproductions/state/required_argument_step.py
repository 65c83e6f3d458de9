# test: pass
"""A saved argument must not decode with another meaning, even with `--allow-removed-methods`.

The upgrade adds a step to a type inside a parameter, which also ceases to be optional. The control keeps it optional.
"""

from harness import IS_CONTROL, Cluster, build_module, run_reproduction


def find_violations():
    v1 = build_module("required_argument_step.rs", "v1")
    v2 = build_module("required_argument_step.rs", "v2,control" if IS_CONTROL else "v2")
    with Cluster() as cluster:
        cluster.deploy("ledger", v1)
        cluster.run("suspend", "ledger")
        cluster.run("call", "ledger", "deposit_funds", '{"transfer": {"amount": 7}}', "--one-way")
        cluster.try_upgrade("ledger", v2, "--allow-removed-methods")
        cluster.run("resume", "ledger")
        cents = cluster.call("ledger", "get_cents")
    return [] if cents == 700 else [f"cents={cents}, expected=700"]


run_reproduction(find_violations)
