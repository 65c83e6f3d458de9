# test: fail requires=release-0.4
# known issue: Security
# trigger: A client sends arguments that need over 32 MiB when decoded to a `#[must_complete]` method of the 0.4 SDK
# effect: The component is [suspended](journal/bugs/argument-suspends-marked-method.md) for all callers.
# avoid: Rebuild the module. Until then, run `resume --skip`.
"""Arguments that cannot be decoded must be rejected, and must not stop the callee for other clients.

A client token sends 1.2 MB of JSON to a method whose body cannot panic. The control's module has the current SDK.
"""

import os

from support import BINARY, IS_CONTROL, Cluster, build_module, run_reproduction


def reproduce():
    module = build_module("escrow", binary=BINARY if IS_CONTROL else os.environ["VATWORK_0_4_BINARY"])
    cluster, path = Cluster(1), "components/escrow/call/credit_lines"
    cluster.deploy_component("escrow", module)
    token = cluster.query_json("token", "create", "client", "--root", "escrow")["token"]
    assert cluster.send_http(path, {"lines": [{}]}, token=token)[0] == 200
    response = cluster.send_http(path, {"lines": [{}] * 300_000}, token=token, timeout_s=5)
    status = cluster.query_json("list")[0]["status"]
    other_response = cluster.send_http(path, {"lines": []}, timeout_s=5)
    return other_response[0] != 200, f"response={response!s:.150} {status=} {other_response=}"


run_reproduction(reproduce)
