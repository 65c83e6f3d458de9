# test: fail
# known issue: Lost data and wrong answers
# trigger: A canary's calls fail after their delivery, as when the callee rejects its tail call
# effect: The rollout counts no failure, and passes a version that fails every call.
# avoid: Use `--manual-promotion`, and check the callers' errors.
"""A rollout completes, and shows no failure, although every call of `pay` to the new version is rejected.

By default the new version's tail call has a wrong argument name. `--dropped_resolver`, `--removed_method` and
`--renamed_parameter` select defects that halt it. In the control, `pay` returns an error itself.
"""

import sys
import time
from pathlib import Path

from releases import BINARY, IS_CONTROL, Cluster, run_reproduction
from vatwork import errors

from audit.builds import compile_module

ROUTER_COUNT = 10
FEATURES = ("dropped_resolver", "removed_method", "renamed_parameter")


def reproduce():
    feature = "error" if IS_CONTROL else next((name for name in FEATURES if f"--{name}" in sys.argv), "wrong_argument")
    source = Path(__file__).with_name("router.rs")
    old_module, new_module = compile_module(BINARY, source), compile_module(BINARY, source, feature)
    cluster = Cluster(3, shard_count=2)
    cluster.deploy_component("ledger", old_module)
    names = [f"router-{index}" for index in range(ROUTER_COUNT)]
    for name in names:
        cluster.query_json("deploy", name, old_module, '{"ledger": {"$ref": "root:ledger"}}', "--label", "app=router")
    session = cluster.connect_client().open_session()
    routers = [session.import_name(name) for name in names]

    def count_rejected_payments():
        rejected_count = 0
        for router in routers:
            router.call("credit", amount=1)
            try:
                router.call("pay", amount=1)
            except errors.RejectionError:
                rejected_count += 1
        return rejected_count

    assert sum(count_rejected_payments() for _ in range(30)) == 0
    flags = ["--allow-removed-methods"] if feature in ("removed_method", "renamed_parameter") else []
    process = cluster.start_command(
        "rollout", "start", new_module, "--label", "app=router", "--soak", "5s", "--rollback-on-halt", *flags
    )
    rejected_count, deadline = 0, time.monotonic() + 90
    while process.poll() is None and time.monotonic() < deadline:
        rejected_count += count_rejected_payments()
    output = process.communicate(timeout=5)[0]
    print(output)
    rows = [" ".join(line.split()) for line in output.splitlines() if line.startswith("Router.pay")]
    assert rejected_count > 0, "no payment reached a canary"
    return process.returncode == 0, (
        f"feature={feature}: exit_code={process.returncode} after rejected_count={rejected_count}, with {rows}; "
        f"{count_rejected_payments()} of {ROUTER_COUNT} routers now reject every payment"
    )


run_reproduction(reproduce)
