# test: pass
"""Arguments that serde buffers must be as strict as others, and independent of field order.

The control sends the same values as maps whose tag is first.
"""

from harness import IS_CONTROL, Cluster, CommandError, build_module, run_reproduction


def try_call(cluster, method, value):
    """Returns the result, or `None` if the call is rejected with `InvalidArguments`."""
    try:
        return cluster.call("echo", method, value=value)
    except CommandError as error:
        assert "invalid arguments" in str(error), error
        print(error)
        return None


def find_violations():
    module, violations = build_module("tagged_arguments.rs", "v1"), []
    with Cluster() as cluster:
        cluster.deploy("echo", module)
        order = {"quantity": 1, "limt": 5}
        instruction = {"type": "Buy", "order": order} if IS_CONTROL else ["Buy", order]
        if result := try_call(cluster, "echo_instruction", instruction):
            violations.append(f"the unknown field of {instruction} is ignored: {result}")
        payment = {"type": "Cash", "data": 5} if IS_CONTROL else {"data": 5, "type": "Cash"}
        if try_call(cluster, "echo_payment", payment) != payment:
            violations.append(f"the valid argument {payment} is rejected")
    return violations


run_reproduction(find_violations)
