# test: pass
"""An HTTP request sent after another's response is delivered after it, if both go to one component.

A session in another shard sends a one-way message of 500 KB to a promise that it has already seen resolved. After the
response, the client calls the same component by name. The control sends to the promise's value instead.
"""

import asyncio
import json
import sys

import support

from audit.http_client import HttpClient

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT, PADDING_BYTES = 20, int(next((argument for argument in sys.argv[1:] if argument.isdigit()), 500_000))


async def judge_run():
    module = support.build_module("mailbox.rs")
    async with support.start_cluster(3, shard_count=2) as cluster, asyncio.timeout(120):
        await cluster.query_json("deploy", "directory", module, "--shard", 1)
        await cluster.query_json("deploy", "mailbox", module, "--shard", 2)
        http = HttpClient(cluster)

        async def post_request(path, body=None):
            status, response = await http.send_once(path, body, timeout_s=30)
            assert status in (200, 201), response
            return response

        session = "sessions/" + (await post_request("sessions", {"component": "directory"}))["session"]
        directory, mailbox = [
            (await post_request(f"{session}/import/{name}"))["result"] for name in ("directory", "mailbox")
        ]
        [promise] = (await post_request(f"{session}/references/{directory['$ref']}/call/look_up", {"target": mailbox}))[
            "result"
        ]
        value = (await post_request(f"{session}/references/{promise['$ref']}/watch"))["result"]
        target = (value if IS_CONTROL else promise)["$ref"]
        for number in range(0, 2 * ROUND_COUNT, 2):
            await post_request(
                f"{session}/references/{target}/send/record_number", {"number": number, "padding": "x" * PADDING_BYTES}
            )
            await post_request("components/mailbox/call/record_number", {"number": number + 1})
        while len(numbers := await http.call_method("mailbox", "list_numbers")) < 2 * ROUND_COUNT:
            await asyncio.sleep(0.1)
        await http.close()
    wrong_count = sum(numbers.index(number) > numbers.index(number + 1) for number in range(0, 2 * ROUND_COUNT, 2))
    return (
        wrong_count > 0,
        f"{wrong_count} of {ROUND_COUNT} calls overtook an answered send: {json.dumps(numbers[:12])}",
    )


support.run_and_exit(judge_run)
