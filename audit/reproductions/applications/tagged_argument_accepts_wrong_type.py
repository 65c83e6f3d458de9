# test: fail
# known issue: Lost data and wrong answers
# trigger: An argument inside a `#[serde(tag)]` enum has a number for a variant, or text for bytes
# effect: It is accepted with another meaning.
# avoid: Validate such arguments in the client.
"""A mistyped argument gets `InvalidArguments`, at any depth.

Inside an enum with `#[serde(tag)]`, a number is given for a variant's name, and text for a byte string. The control
passes the same two values as parameters of their own.
"""

from support import IS_CONTROL, build_module, run_scenario, start_single_node

VALID_FIELDS = {"side": {"name": "Buy"}, "signature": {"$bytes": "AQID"}}


async def check_arguments() -> list[str]:
    async with start_single_node() as cluster:
        await cluster.deploy_name("book", build_module("tagged_orders"))
        violations = []
        for mistyped_field in ({"side": {"name": 1}}, {"signature": "AQID"}):
            fields = VALID_FIELDS | mistyped_field
            method, arguments = (
                ("echo_fields", fields) if IS_CONTROL else ("echo_order", {"order": {"kind": "Signed"} | fields})
            )
            status, body = await cluster.send_request(f"components/book/call/{method}", arguments)
            if status != 400:
                violations.append(f"{mistyped_field} got {status=} {body}")
        return violations


run_scenario(check_arguments, [("tagged_orders",)])
