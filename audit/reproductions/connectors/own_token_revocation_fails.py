# test: pass
"""`token revoke` must report success if it has revoked the token. The token is the command's own, except in the control."""

from support import IS_CONTROL, create_token, run_scenario, start_cluster


async def scenario():
    async with start_cluster(3) as cluster:
        token = await create_token(cluster, "alice", "--operator")
        config = cluster.config_path if IS_CONTROL else token["config"]
        result = await cluster.run_command("token", "revoke", token["id"], "--config", config)
        assert token["id"] not in [row["id"] for row in await cluster.query_json("token", "list")]
        return [f"the token is revoked, but the command returned {result}"] if result.exit_code else []


run_scenario(scenario)
