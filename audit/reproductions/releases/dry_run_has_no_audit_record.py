# test: fail
# known issue: Security
# trigger: A viewer lists rollouts, a release token makes a dry run, or a client redelivers `cancel_spawn`
# effect: The viewer reads the rollout's arguments, the dry run reads state without an audit record, and the
#   cancellation runs.
# avoid: Pass no secret as a rollout's arguments.
"""No audit record has the token of a rollout's dry run, although that runs the caller's code on real state.

A release token reads a balance through the error of `#[on_upgrade]`. With `--operator`, an operator does. The module is
stored already, so no upload is recorded. The control is an operator's `upgrade --dry-run`.
"""

import sys
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    build_release,
    create_token,
    deploy_accounts,
    list_audit_records,
    run_and_print,
    run_reproduction,
)

from audit.builds import compile_module

USES_OPERATOR = IS_CONTROL or "--operator" in sys.argv


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    deploy_accounts(cluster, ["first"])
    balance = cluster.call_method("first", "withdraw", amount=1234)
    module = compile_module(BINARY, Path(__file__).with_name("account.rs"), "report")
    cluster.query_json("upload", module)
    grant = ("--operator",) if USES_OPERATOR else ("--release", "--label", "app=bank")
    _, path = create_token(cluster, "reader", *grant)
    record_count = len(list_audit_records(cluster))
    command = ("upgrade", "first", module) if IS_CONTROL else ("rollout", "start", module, "--label", "app=bank")
    result = run_and_print(cluster, *command, "--dry-run", "--config", path)
    assert f"available={balance}" in result.stdout + result.stderr
    time.sleep(2)
    records = list_audit_records(cluster)[record_count:]
    print(*records, sep="\n")
    labels = {record["token_label"] for record in records}
    return "reader" not in labels, f"token=reader has read balance={balance}; the new records have labels={labels}"


run_reproduction(reproduce)
