# test: pass
"""A saved message must not be read with the meaning of a later version of its parameter type.

Case `queued`: the message is in the component's queue, and the step also drops an optional field.
Case `pipelined`: the encoding is unchanged, and the message waits for a promise.
The control keeps the encoding and puts the message in the queue, which is refused.
"""

import time

from harness import IS_CONTROL, Cluster, build_module, run_reproduction

SOURCE_NAME = "queued_argument_step.rs"


def wait_for_cents(cluster, name):
    deadline = time.monotonic() + 5
    while (cents := cluster.call(name, "get_cents")) == 0 and time.monotonic() < deadline:
        time.sleep(0.1)
    return cents


def find_violations():
    v1, v2, v2_same_encoding = (build_module(SOURCE_NAME, features) for features in ("v1", "v2", "v2,control"))
    with Cluster() as cluster:
        cluster.deploy("queued", v1)
        cluster.run("suspend", "queued")
        cluster.run("call", "queued", "deposit", '{"deposit": {"amount": 7}}', "--one-way")
        cluster.try_upgrade("queued", v2_same_encoding if IS_CONTROL else v2, "--allow-removed-methods")
        cluster.run("resume", "queued")
        results = {"queued": wait_for_cents(cluster, "queued")}
        if not IS_CONTROL:
            cluster.deploy("pipelined", v1)
            cluster.call("pipelined", "deposit_at_open", deposit={"amount": 7})
            cluster.try_upgrade("pipelined", v2_same_encoding, "--allow-removed-methods")
            cluster.call("pipelined", "open_market")
            results["pipelined"] = wait_for_cents(cluster, "pipelined")
        violations = []
        for name, cents in results.items():
            is_dead_letter = cents == 0 and "deposit" in cluster.run("dead-letters", name)
            if cents != 700 and not is_dead_letter:
                violations.append(f"{name}: cents={cents}, expected=700 or a dead letter")
        return violations


run_reproduction(find_violations)
