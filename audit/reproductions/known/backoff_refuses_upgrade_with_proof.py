# test: pass
"""An upgrade whose arguments hold a proof must succeed if the terminated component has nothing queued.

An admin upgrades an escrow with the proof of a contract that never contacted it. The escrow meanwhile retries a call
to an unrelated bank, which returns an error. There is no fault. With --control the escrow makes no call.
"""

import json
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

ATTEMPT_COUNT = 10


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("proof_upgrade"), Cluster(1)
    for name in ("admin", "contract", "escrow", "bank"):
        cluster.deploy_component(name, module)
    cluster.call_method("admin", "monitor_contract", contract=refer_to("contract"))
    cluster.call_method("contract", "exit_component")
    assert wait_until(lambda: cluster.call_method("admin", "has_proof"), 30)
    if not IS_CONTROL:
        cluster.call_method("escrow", "start_retry_loop", bank=refer_to("bank"))
    module_hash = cluster.query_json("inspect", "escrow")["summary"]["module"]
    arguments, errors = json.dumps({"admin": {"$ref": "admin:escrow"}, "module": module_hash}), []
    for _ in range(ATTEMPT_COUNT):
        time.sleep(0.3)
        result = cluster.run_command("call", "admin", "upgrade_escrow", arguments)
        errors += [result.stderr] if result.exit_code else []
    assert all("would overtake" in error for error in errors), errors
    return len(errors) > ATTEMPT_COUNT // 2, f"{len(errors)} of {ATTEMPT_COUNT} upgrades were refused: {errors[:1]}"


run_reproduction(reproduce)
