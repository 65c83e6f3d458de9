# test: pass
"""An upgrade that only adds a log line with `{self:?}` to a method with a tail call must be accepted.

The control formats `self` with `{:?}`.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce():
    first, second = build_module("logging_teller"), build_module("logging_teller", "key" if IS_CONTROL else "v2")
    cluster = Cluster(1)
    for name in ("caller", "teller"):
        cluster.deploy_component(name, first)
    assert cluster.call_method("caller", "request_shortfall", teller=refer_to("teller")) == 500
    upgrade = cluster.run_command("upgrade", "teller", second)
    missing_cents = cluster.call_method("caller", "request_shortfall", teller=refer_to("teller"))
    has_bug = missing_cents != 500 or upgrade.exit_code != 0
    return has_bug, f"{missing_cents=}, expected=500, exit_code={upgrade.exit_code}, stderr={upgrade.stderr}"


run_reproduction(reproduce)
