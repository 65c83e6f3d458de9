# test: fail
# known issue: Security
# trigger: A client's argument exceeds the memory limit while a `#[must_complete]` method decodes it
# effect: The component is suspended for every caller, and `resume` fails.
# avoid: Run `resume --skip`.
"""A client's argument that cannot be decoded must be rejected, and must not stop the callee for others.

A client token sends 1.2 MB of JSON that need over 32 MiB when decoded. The method is `#[must_complete]`, and its body
cannot panic. The control sends a hundredth. With `--old-module` the module has the 0.3 SDK and `on_trap = suspend`;
`--release-0.3` also runs it on nodes of that release.
"""

import sys
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, build_module, get_previous_binary, run_reproduction

from audit.builds import compile_module

IS_OLD_CLUSTER = "--release-0.3" in sys.argv


def reproduce():
    if IS_OLD_CLUSTER or "--old-module" in sys.argv:
        source = Path(__file__).with_name("escrow.rs").read_text().partition("    pub fn append_trade")[0]
        source = source.replace("const TRADES", "// const TRADES") + "}\ncomponent!(Escrow; on_trap = suspend);\n"
        start, end = source.index("    /// Its body"), source.index("    #[cfg(any(")
        module = compile_module(get_previous_binary(), source[:start] + source[end:], "old")
    else:
        module = build_module("escrow")
    cluster = Cluster(binary=get_previous_binary() if IS_OLD_CLUSTER else BINARY)
    cluster.deploy_component("escrow", module)
    token = cluster.run_command("token", "create", "client", "--root", "escrow").stdout.strip()
    body = {"lines": [{}] * (3000 if IS_CONTROL else 300_000)}
    response = cluster.send_http("components/escrow/call/credit_lines", body, token=token, timeout_s=5)
    status = cluster.query_json("list")[0]["status"]
    resumption = cluster.run_command("resume", "escrow")
    other_call = cluster.send_http("components/escrow/call/get_state", timeout_s=5)
    return other_call[0] != 200, (
        f"response={str(response)[:150]} {status=} resume_exit_code={resumption.exit_code} {other_call=}"
    )


run_reproduction(reproduce)
