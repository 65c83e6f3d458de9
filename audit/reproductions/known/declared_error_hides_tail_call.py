# test: fail
# known issue: Lost data and wrong answers
# trigger: An upgrade changes an error type that a method passes on, as by a tail call, or one of a module of the 0.1
#   SDK
# effect: Accepted, even if the method returns `Result<Reply<T>, E>`. Callers [misread the
#   error](journal/bugs/tail-call-errors.md), or cannot decode it.
# avoid: Keep such types unchanged. For a callee with another error type, add a method with a new name.
"""A method returns `Result<Reply<T>, E>`, and an upgrade changes the error type of its tail call.

The upgrade must be refused, or the error must stay decodable. The control upgrades to the unchanged source.
"""

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction


def reproduce():
    first = build_module("teller", "outcome")
    second = first if IS_CONTROL else build_module("teller", "outcome,v2")
    cluster = Cluster(1)
    for name in ("caller", "teller"):
        cluster.deploy_component(name, first)
    assert cluster.call_method("caller", "request_shortfall", teller=refer_to("teller")) == 500
    print(cluster.run_command("upgrade", "teller", second))
    missing_cents = cluster.call_method("caller", "request_shortfall", teller=refer_to("teller"))
    return missing_cents != 500, f"missing_cents={missing_cents}, expected=500"


run_reproduction(reproduce)
