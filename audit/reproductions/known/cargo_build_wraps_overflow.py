# test: pass
"""A project from `vatwork new` is built with `cargo build --release`. An overflow must not commit."""

from support import IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module, cluster = build_module("positions", uses_plain_cargo=not IS_CONTROL), Cluster(1)
    deployed = cluster.run_command("deploy", "book", module)
    if deployed.exit_code != 0:
        return False, f"the module was refused: {deployed.stderr}"
    cluster.run_command("call", "book", "withdraw_amount", '{"amount": 1}')
    balance = cluster.call_method("book", "withdraw_amount", amount=0)
    return balance != 0, f"balance={balance} after withdrawing 1 from 0; warnings of deploy: {deployed.stderr!r}"


run_reproduction(reproduce)
