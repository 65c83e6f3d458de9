"""Releases through the `Operator`."""

import pytest
from conftest import TARGET_DIRECTORY

from vatwork import Operator, errors


def test_release_is_promoted_and_rolled_back_with_its_tag(two_node_cluster):
    operator = Operator(two_node_cluster.config_path, timeout_s=120)
    paths = [TARGET_DIRECTORY / f"components/test_account_v{version}.wasm" for version in (1, 2)]
    old_module, new_module = (operator.upload_module(path.read_bytes()) for path in paths)
    operator.set_module_tag("account", old_module)
    for name in ("first", "second"):
        two_node_cluster.run_command("deploy", name, "tag:account")
    plan = {"module": new_module, "tag": "account", "soak_duration_ms": 0}
    assert operator.preview_rollout(**plan)["upgradable_count"] == 2
    assert operator.shadow_rollout(**plan)["shadow_findings"] == []
    with pytest.raises(errors.InvalidRequestError, match="100%"):
        operator.start_rollout(**plan, stages=["10%"])

    rollout_id = operator.start_rollout(**plan, manual_promotion=True)["id"]
    assert operator.wait_for_rollout(rollout_id)["state"] == "awaiting_promotion"
    outcomes = [status["outcome"] for status in operator.list_rollout_targets(rollout_id)]
    assert outcomes == ["upgraded", None]
    operator.promote_rollout(rollout_id)
    assert operator.wait_for_rollout(rollout_id)["state"] == "completed"
    assert operator.list_module_tags() == {"account": new_module}

    rollback = operator.wait_for_rollout(operator.start_rollout(rollback_of=rollout_id)["id"])
    assert (rollback["state"], rollback["progress"]["upgraded_count"]) == ("completed", 2)
    assert operator.list_module_tags() == {"account": old_module}
    operator.delete_module_tag("account")
    assert (operator.list_module_tags(), len(operator.list_rollouts())) == ({}, 2)
