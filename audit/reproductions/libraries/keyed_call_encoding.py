# test: pass
"""A key must not make valid arguments invalid, nor equal arguments a conflict."""

from collections import Counter

from market import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import Client
from vatwork.errors import ConflictError


def run_scenario():
    if (module := build_module("order_book.rs")) is None:
        return True, "the build refuses the type"
    cluster, violations = Cluster(node_count=1, shard_count=1), []
    cluster.query_json("deploy", "book", module)
    body = {"payment": {"type": "Cash", "data": {"amount": 5}}}
    assert cluster.send_http("/v1/components/book/call/pay", body)[0] == 200
    status, response = cluster.send_http("/v1/components/book/call/pay", body, key=None if IS_CONTROL else "payment")
    if status != 200:
        violations.append(f"200 without a key, but {status} with one: {response}")
    book, mapping = (
        Client(cluster.config_path).open_session(key="desk").import_name("book"),
        dict if IS_CONTROL else Counter,
    )
    book.call_with_key("basket", "buy_basket", quantities=mapping({"a": 1, "b": 2}))
    try:
        book.call_with_key("basket", "buy_basket", quantities=mapping({"b": 2, "a": 1}))
    except ConflictError as error:
        violations.append(
            f"{error!r} outcome_unknown={error.is_outcome_unknown} call_count={book.call('get_call_count')}"
        )
    return not violations, f"violations={violations}"


run_reproduction(run_scenario)
