# test: fail
# known issue: Lost data and wrong answers
# trigger: A command of Python's `Operator` loses its connection
# effect: It raises an error that the manual describes as having no effect, and takes effect.
# avoid: Check `is_outcome_unknown`.
"""An `Operator` command raises `UnreachableError` and then takes effect. docs/python.md says that it has had none.

Two of three nodes pause for longer than `timeout_s`. The control pauses none.
"""

import os
from pathlib import Path

from releases import IS_CONTROL, Cluster, build_release, deploy_accounts, run_reproduction
from vatwork import Operator, errors

from audit.verdict import wait_until


def reproduce():
    cluster = Cluster(3)
    deploy_accounts(cluster, 1)
    operator = Operator(cluster.config_path, timeout_s=2)
    module = operator.upload_module(build_release(2).read_bytes())
    paused_nodes = [] if IS_CONTROL else [2, 3]
    for node in paused_nodes:
        cluster.pause_node(node)
    error = None
    try:
        operator.set_module_tag("account", module)
    except errors.VatworkError as raised:
        error = raised
    for node in paused_nodes:
        cluster.resume_node(node)
    assert cluster.wait_until_healthy(60)
    has_effect = wait_until(lambda: Operator(cluster.config_path).list_module_tags()["account"] == module, 10)
    assert has_effect, "missed trigger: the request was lost"
    manual = (Path(os.environ["VATWORK_CHECKOUT"]) / "docs/python.md").read_text()
    rows = [row for row in manual.splitlines() if row.startswith("|") and f"`{type(error).__name__}`" in row]
    return any(row.endswith("| No. |") for row in rows), f"error={error!r}, has_effect={has_effect}, manual={rows}"


run_reproduction(reproduce)
