# test: pass
"""The generated client.toml must reach a cluster that has lost one of its three failure domains.

The hosts are passed to `cluster init` zone by zone. `--control` passes them in alternating zones.
"""

import asyncio
import re
import tomllib

import vatwork
from harness import COMPONENTS, IS_CONTROL, PromiseViolation, log_event, provision_cluster, run_reproduction
from vatwork.errors import VatworkError

from audit.cluster import CLIENT_PORT

NODE_COUNT = 48


async def run_scenario() -> str:
    domains = [f"zone-{index % 3}" for index in range(NODE_COUNT)]
    async with provision_cluster(domains if IS_CONTROL else sorted(domains)) as cluster:
        cluster.start_nodes(cluster.nodes)
        await cluster.require_healthy()
        await cluster.query_json("deploy", "counter", COMPONENTS / "counter_v1.wasm")
        await cluster.query_json("call", "counter", "get")
        config = cluster.config_path.read_text()
        addresses = {f"{cluster.get_host(node)}:{CLIENT_PORT}": name for node, name in cluster.domains.items()}
        endpoint_domains = sorted({addresses[endpoint] for endpoint in tomllib.loads(config)["endpoints"]})
        log_event(f"client.toml has endpoints in {endpoint_domains}; killing zone-0")
        await cluster.stop_nodes(cluster.list_domain_nodes("zone-0"))
        await asyncio.sleep(5)

        survivor = next(address for address, name in addresses.items() if name == "zone-1")
        edited_path = cluster.directory / "edited.toml"
        edited_path.write_text(re.sub(r"endpoints = \[[^]]*]", f'endpoints = ["{survivor}"]', config))
        await cluster.query_json("cluster", "status", "--config", edited_path)
        await cluster.query_json("call", "counter", "get", "--config", edited_path)
        log_event("with a hand-edited endpoint, every shard is available and the call succeeds")

        failures = []
        for command in (("call", "counter", "get"), ("cluster", "status")):
            result = await cluster.run_command(*command)
            log_event(f"vatwork {' '.join(command)}: exit_code={result.exit_code} {result.stderr[:100]}")
            failures += [" ".join(command)] * (result.exit_code != 0)
        try:
            with vatwork.Client(cluster.config_path, timeout_s=10) as client, client.open_session() as session:
                session.import_name("counter").call("get")
        except VatworkError as error:
            log_event(f"Python: {error!r:.150}")
            failures.append("a new Python client")
        if failures:
            raise PromiseViolation(
                f"{failures} cannot reach a serving cluster: all endpoints are in {endpoint_domains}"
            )
        return "client.toml reaches the cluster without zone-0"


run_reproduction(run_scenario)
