# test: pass
"""A component that passes a `#[cfg]` parameter on in a tail call must build, as it does under release 0.2.

The control assigns the call to a variable first.
"""

from support import IS_CONTROL, Cluster, build_module, run_reproduction

from audit.builds import CommandError


def reproduce():
    try:
        module = build_module("conditional_argument", "nested" if IS_CONTROL else "")
    except CommandError as error:
        if IS_CONTROL:
            raise
        return True, str(error)
    cluster = Cluster(1)
    cluster.deploy_component("teller", module)
    cents = cluster.call_method("teller", "withdraw_funds", cents=5)
    return cents != 5, f"{cents=}, expected=5"


run_reproduction(reproduce)
