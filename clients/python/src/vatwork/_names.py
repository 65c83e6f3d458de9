"""Requests about the names of components."""

import contextlib
import json
from typing import Any

from vatwork._codec import check_identifier
from vatwork._dispatcher import Submission
from vatwork._driver import Driver
from vatwork.errors import NotFoundError
from vatwork.pending import Steps
from vatwork.v1.gateway_pb2 import Request
from vatwork.v1.session_pb2 import AllocatedId

CONTROL_SHARD = 0


def parse_component_id(text: str) -> AllocatedId:
    shard, epoch, counter = map(int, text.removeprefix("c").split("."))
    return AllocatedId(shard=shard, epoch=epoch, counter=counter)


def query_name(driver: Driver, operation: str, name: str) -> Steps[Any]:
    check_identifier("name", name)
    request = Request(control_json=json.dumps({operation: {"name": name}}))
    response = yield from driver.perform_request(Submission(request, CONTROL_SHARD))
    return json.loads(response.control_json)


def resolve_name(driver: Driver, name: str) -> Steps[str]:
    return str((yield from query_name(driver, "resolve_name", name))["component"])


def find_other_shards(driver: Driver, name: str, own_shard: int) -> Steps[set[int]]:
    """Returns the other shards that `name` has been in, if it has been in `own_shard`."""
    shards = set()
    with contextlib.suppress(NotFoundError):
        shards.add(parse_component_id((yield from resolve_name(driver, name))).shard)
    history = yield from query_name(driver, "get_name_history", name)
    shards.update(history["name_history"]["shards"])
    return shards - {own_shard} if own_shard in shards else set()
