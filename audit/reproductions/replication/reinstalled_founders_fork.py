# test: pass requires=root
"""Nodes with empty disks rejoin their cluster, and acknowledge nothing outside it.

Three founders in one rack grow by four nodes in two other racks, so each shard has one replica in the founders' rack.
That rack is lost, and its replicas move. Its machines are then replaced as docs/operations.md prescribes, from the
directories of `cluster init`. The control starts them on their old disks.
"""

import asyncio

from harness import (
    COUNTER_MODULE,
    IS_CONTROL,
    PromiseViolation,
    deploy_counter,
    log_event,
    open_cluster,
    print_status,
    require_healthy,
    run_reproduction,
    wait_until,
)

from audit.cluster import CLIENT_PORT, PEER_PORT, SMALL_CONTROL_GROUP, Cluster

FOUNDERS = {1, 2, 3}
ADDED_RACKS = {4: "rack-1", 5: "rack-1", 6: "rack-2", 7: "rack-2"}


async def add_nodes(cluster: Cluster) -> None:
    hosts = [f"{cluster.get_host(node)}@{rack}" for node, rack in ADDED_RACKS.items()]
    ports = ["--client-port", CLIENT_PORT, "--peer-port", PEER_PORT]
    await cluster.query_json("cluster", "init", "--add", "--output-dir", cluster.directory, *ports, *hosts)
    for node in ADDED_RACKS:
        cluster.nodes.append(node)
        cluster.start_node(node)
    # A replacement gets whatever `cluster init --add` has changed in the founders' directories.
    for node in FOUNDERS:
        for original in (cluster.directory / f"original-{node}").iterdir():
            original.write_bytes((cluster.get_node_directory(node) / original.name).read_bytes())


async def wait_for_founder_replica_count(cluster: Cluster, expected_count: int) -> None:
    async def has_expected_count() -> bool:
        status = await cluster.get_status()
        return status and all(
            entry["health"] == "healthy" and len(FOUNDERS & set(entry["replicas"])) == expected_count
            for entry in status["shards"]
        )

    if not await wait_until(has_expected_count, 80):
        await print_status(cluster)
        raise RuntimeError(f"the shards did not reach expected_count={expected_count} replicas on the founders")


async def run_scenario() -> str:
    async with open_cluster(len(FOUNDERS), node_flags=SMALL_CONTROL_GROUP, shard_count=3, domain_count=1) as (
        cluster,
        http,
    ):
        await deploy_counter(cluster, "counter", 1)
        await http.call_method("counter", "increment", amount=100)
        await add_nodes(cluster)
        await wait_for_founder_replica_count(cluster, 1)
        log_event("each shard has one replica in the founders' rack; killing that rack")
        for node in FOUNDERS:
            await cluster.stop_node(node)
        await wait_for_founder_replica_count(cluster, 0)
        await require_healthy(cluster)
        log_event("every shard is healthy without the founders; starting them")
        for node in FOUNDERS:
            if not IS_CONTROL:
                cluster.wipe_node(node)
            cluster.start_node(node)
            await asyncio.sleep(5)
        await asyncio.sleep(10)
        await print_status(cluster)

        answers = {}
        for node in cluster.nodes:
            answers[node] = await http.send_once("components/counter/call/get", {}, None, 5, node)
            log_event(f"counter.get through node={node}: {answers[node]}")
        if answers[4] != (200, {"result": 100}):
            raise RuntimeError(f"node=4 answered {answers[4]}")
        wrong_nodes = [node for node, (status, _) in answers.items() if status == 404]

        is_lost = False
        for attempt in range(8):  # Each command connects to a random endpoint of client.toml.
            name = f"ledger-{attempt}"
            deployment = await cluster.run_command("deploy", name, COUNTER_MODULE, "--timeout", 8)
            payment = await http.send_once(f"components/{name}/call/increment", {"amount": 7}, None, 3, 1)
            stored = await http.send_once(f"components/{name}/call/get", {}, None, 5, 4)
            log_event(
                f"deploy exit_code={deployment.exit_code}; increment at node=1: {payment}; get at node=4: {stored}"
            )
            is_lost = payment[0] == 200 and stored[0] == 404
            if is_lost or not wrong_nodes:
                break
        if wrong_nodes or is_lost:
            raise PromiseViolation(
                f"nodes={wrong_nodes} formed a second, empty cluster and answer 404 for an existing component; "
                f"an acknowledged write is absent from the real cluster: {is_lost}"
            )
        return "no node served a second cluster"


run_reproduction(run_scenario)
