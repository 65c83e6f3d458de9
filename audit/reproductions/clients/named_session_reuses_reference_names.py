# test: pass
"""A name that `vatwork call --session desk` returned must never designate another object under `--session desk`.

The session ends by the token rotation of docs/access-control.md, and in a second case by `vatwork session close`.
Afterwards the old name must reach the old object or be refused. The control does not end the session.
"""

import asyncio
import json

from harness import IS_CONTROL, run_scenario, start_cluster


async def create_config(cluster, *flags: object) -> str:
    """Creates the token `trading`, and returns the path of a client.toml that holds it."""
    result = await cluster.run_command("token", "create", "trading", "--root", "bank", *flags)
    assert result.exit_code == 0, result
    path = cluster.directory / f"trading-{len(flags)}.toml"
    path.write_text(cluster.config_path.read_text().replace(cluster.token, result.stdout.strip()))
    await asyncio.sleep(1)
    return str(path)


async def open_escrow(cluster, config: str, session: str, owner: str) -> str | None:
    """Returns None if the command is refused."""
    arguments = json.dumps({"label": owner})
    result = await cluster.run_command(
        "call", "bank", "create_child", arguments, "--session", session, "--config", config
    )
    return result.parse_json()["$ref"] if result.exit_code == 0 else None


async def check_old_name(cluster, config: str, session: str, old_name: str, trigger: str) -> list[str]:
    new_name = await open_escrow(cluster, config, session, "bob")
    result = await cluster.run_command("call", old_name, "get_label", "--session", session, "--config", config)
    print(f"{trigger}: alice={old_name} bob={new_name} call through alice's name: {result}")
    if result.exit_code == 0 and result.parse_json() != "alice":
        return [f"after {trigger}, the name of alice's object reached the object of {result.stdout.strip()}"]
    return []


async def scenario():
    async with start_cluster(shard_count=1) as cluster:
        await cluster.deploy_probe("bank", 1)
        config = await create_config(cluster)
        assert (old_name := await open_escrow(cluster, config, "desk", "alice"))
        if not IS_CONTROL:
            lines = (await cluster.run_command("token", "list")).stdout.splitlines()
            token_id = next(line.split()[0] for line in lines if "trading" in line)
            config = await create_config(cluster, "--replaces", token_id)
            assert (await cluster.run_command("token", "revoke", token_id)).exit_code == 0
            await asyncio.sleep(2)
        violations = await check_old_name(cluster, config, "desk", old_name, "token rotation")

        assert (old_name := await open_escrow(cluster, config, "branch", "alice"))
        if not IS_CONTROL:
            lines = (await cluster.run_command("session", "list")).stdout.splitlines()
            session_id = next(line.split()[0] for line in lines if "cli branch" in line)
            assert (await cluster.run_command("session", "close", session_id)).exit_code == 0
        return violations + await check_old_name(cluster, config, "branch", old_name, "session close")


run_scenario(scenario)
