# test: pass
"""A restarted sole voter waits for an added node only until that node answers or is removed.

`cluster init --add` prepares a second node, which never starts. The operator removes it, and restarts the first node.
The control starts the second node once before it is drained and removed.
"""

from harness import IS_CONTROL, PromiseViolation, log_event, open_cluster, print_status, run_reproduction, wait_until

from audit.cluster import CLIENT_PORT, PEER_PORT


async def run_scenario() -> str:
    async with open_cluster(1, shard_count=1, replica_count=1) as (cluster, _):
        ports = ["--client-port", CLIENT_PORT, "--peer-port", PEER_PORT]
        await cluster.query_json(
            "cluster", "init", "--add", "--output-dir", cluster.directory, *ports, cluster.get_host(2)
        )
        if IS_CONTROL:
            cluster.start_node(2)
            await cluster.query_json("cluster", "grow")

            async def drain_node() -> bool:
                return (await cluster.run_command("cluster", "drain", 2)).exit_code == 0

            await wait_until(drain_node, 20)
        result = await cluster.run_command("cluster", "remove", 2)
        log_event(f"cluster remove: {result}")
        await cluster.stop_node(1)
        cluster.start_node(1)
        if not await cluster.wait_until_healthy(15):
            await print_status(cluster)
            raise PromiseViolation(f"node=1 waits for node=2, which cannot be removed: {result.stderr}")
        return "node=1 serves after its restart"


run_reproduction(run_scenario)
