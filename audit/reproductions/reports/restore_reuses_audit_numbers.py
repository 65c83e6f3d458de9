# test: pass
# test: pass --rollout
"""A collector follows the audit log with `--after`, and a pipeline keeps its rollout's ID. An earlier backup is restored.

The collector must then get an error or every new record. With `--rollout`, the old ID must not name another rollout.
In the control the backup is taken after the last record and rollout.
"""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(os.environ["VATWORK_CHECKOUT"]) / "audit/reproductions/operator"))
from support import IS_CONTROL, Cluster, run_reproduction

COMPONENTS = Path(os.environ["VATWORK_COMPONENTS"])
FIRST_ROLLOUT_ID = 1


def list_records(cluster, *flags):
    result = cluster.run_command("audit", "--json", *flags)
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


def release_counter(cluster, application):
    return cluster.query_json(
        "rollout", "start", COMPONENTS / "counter_v2.wasm", "--label", f"app={application}", "--soak", "0s"
    )


def reproduce():
    original = Cluster(1)
    archive = original.root / "archive.backup"
    for name in ("payments", "reports"):
        original.query_json("deploy", name, COMPONENTS / "counter_v1.wasm", "--label", f"app={name}")
    if not IS_CONTROL:
        original.query_json("backup", archive)
    for _ in range(30):
        original.call_method("payments", "increment", amount=1)
    release_counter(original, "payments")
    last_sequence = list_records(original)[1][-1]["sequence"]
    if IS_CONTROL:
        original.query_json("backup", archive)
    original.stop_nodes()

    restored = Cluster(1)
    restored.query_json("restore", archive)
    if "--rollout" in sys.argv:
        release_counter(restored, "reports")
        result = restored.run_command("rollout", "rollback", FIRST_ROLLOUT_ID, "--allow-removed-methods")
        is_reverted = restored.run_command("call", "reports", "reset").returncode != 0
        return not is_reverted, (
            f"`rollout rollback {FIRST_ROLLOUT_ID}`, the ID of the release of payments, has exit_code={result.returncode}; "
            f"it has undone the release of reports: {is_reverted}"
        )
    restored.query_json("token", "create", "intern", "--operator")
    for _ in range(40):
        restored.call_method("payments", "increment", amount=1)
    exit_code, records = list_records(restored, "--after", last_sequence)
    has_record = any("intern" in record["action"] for record in records)
    assert any("intern" in record["action"] for record in list_records(restored)[1])
    return exit_code != 0 or has_record, (
        f"`audit --after {last_sequence}` has exit_code={exit_code} and first_sequence={records and records[0]['sequence']}; "
        f"it shows the creation of an operator token after the restore: {has_record}"
    )


run_reproduction(reproduce)
