"""Shared by the `shadow_*` scripts: a shadow run of escrow.rs while trades settle."""

import time
from pathlib import Path

from releases import BINARY, Cluster

from audit.builds import compile_module

SOAK_S = 6


def judge_shadow_run(features, contract_shard):
    """Returns `(has_bug, description)`. The module with `features` pays wrong amounts, so the run must fail."""
    source = Path(__file__).with_name("escrow.rs")
    old_module, new_module = compile_module(BINARY, source), compile_module(BINARY, source, features)
    cluster = Cluster(3, shard_count=2)
    cluster.deploy_component("contract", old_module, contract_shard)
    for name in ("buyer", "seller"):
        cluster.query_json("deploy", name, old_module, "--shard", 1, "--label", "app=bank")
    session = cluster.connect_client().open_session()
    contract, buyer, seller = map(session.import_name, ("contract", "buyer", "seller"))
    flags = ["--label", "app=bank", "--shadow", "--soak", f"{SOAK_S}s"]
    process, trade_count = cluster.start_command("rollout", "start", new_module, *flags), 0
    deadline = time.monotonic() + SOAK_S + 60
    while process.poll() is None and time.monotonic() < deadline:
        contract.call("settle", buyer=buyer, cash=7, seller=seller, shares=3)
        trade_count += 1
        time.sleep(0.2)
    output = process.communicate(timeout=5)[0]
    print(output)
    rows = [" ".join(line.split()[:3]) for line in output.splitlines() if line.startswith("Escrow.")]
    assert rows, "no delivery was sampled"
    return process.returncode == 0, f"exit_code={process.returncode} after trade_count={trade_count}, with {rows}"
