# test: fail
# known issue: Hangs and crashes
# trigger: A join completes only once its component has handled a proof
# effect: The proof waits for the join without a time limit. `list --problems` shows it.
# avoid: Do not let a join's member depend on a proof.
"""A monitor's proof must arrive on a healthy cluster.

An escrow joins a contract's price with a bank's approval, and withdraws that request when the contract terminates. The
proof waits for the join, which waits for the proof's handler. In the control another component has given
the price. With `--release-0.3` the cluster and the module are of that release.
"""

import sys
import time

from support import (
    BINARY,
    IS_CONTROL,
    Cluster,
    build_module,
    get_previous_binary,
    refer_to,
    run_reproduction,
    wait_until,
)


def reproduce():
    binary = get_previous_binary() if "--release-0.3" in sys.argv else BINARY
    module, cluster = build_module(binary=binary), Cluster(binary=binary)
    for name in ("escrow", "contract", "bank", "other"):
        cluster.deploy_component(name, module)
    bank = refer_to("bank")
    cluster.call_method("escrow", "start_trade", contract=refer_to("other" if IS_CONTROL else "contract"), bank=bank)
    cluster.call_method("escrow", "cancel_on_exit", contract=refer_to("contract"), bank=bank)
    cluster.call_method("contract", "exit_component")
    start_s = time.monotonic()
    has_proof = wait_until(lambda: "proof" in cluster.get_events("escrow"), 45, 0.5)
    waited_s, problems = time.monotonic() - start_s, cluster.query_json("list", "--problems")
    return not has_proof, f"{waited_s=:.0f} events={cluster.get_events('escrow')} listed_problem_count={len(problems)}"


run_reproduction(reproduce)
