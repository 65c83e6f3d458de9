# test: race
"""An interrupted restore that is run again completes, or says that it has finished already.

The command is killed after its last commit and before the response. The control kills it a few commits earlier.
"""

import asyncio
import signal
import tempfile
from pathlib import Path

from client_proxies import ClientProxyCluster
from harness import IS_CONTROL, PromiseViolation, deploy_counter, open_cluster, run_reproduction


async def interrupt_restore(cluster: ClientProxyCluster, archive: Path, audit_text: str) -> None:
    """Runs the command for less than a round trip at a time, and kills it once the audit log has `audit_text`."""
    process = await asyncio.create_subprocess_exec(cluster.binary, "restore", archive, "--config", cluster.config_path)
    cluster.one_way_delay_s = 0.04
    try:
        await asyncio.sleep(0.4)
        process.send_signal(signal.SIGSTOP)
        while audit_text not in (await cluster.run_command("audit")).stdout:
            process.send_signal(signal.SIGCONT)
            await asyncio.sleep(0.02)
            process.send_signal(signal.SIGSTOP)
    finally:
        assert process.returncode is None, "missed trigger: the restore has ended"
        process.kill()
        await process.wait()
    cluster.one_way_delay_s = 0


async def run_scenario() -> str:
    with tempfile.TemporaryDirectory() as directory:
        archive = Path(directory) / "cluster.backup"
        async with open_cluster(1, shard_count=1, replica_count=1) as (cluster, _):
            await deploy_counter(cluster, "counter", 1)
            await cluster.query_json("backup", archive)
        async with open_cluster(1, (), ClientProxyCluster, shard_count=1, replica_count=1) as (cluster, _):
            await interrupt_restore(cluster, archive, "bind name" if IS_CONTROL else "restore a backup in generation")
            result = await cluster.run_command("restore", archive)
            if result.exit_code != 0 and (IS_CONTROL or "has finished already" not in result.stderr):
                raise PromiseViolation(f"the second run has {result=}")
            return result.stdout.strip() or result.stderr


run_reproduction(run_scenario)
