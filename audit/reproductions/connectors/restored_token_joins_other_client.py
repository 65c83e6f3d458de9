# test: pass
"""After a restore, a new token must get the keys of the client that had its label and grant, or be refused.

Two clients have one label. The token of the one with more roots is revoked before the backup, as in the middle of a
rotation. The control does not create the other client.
"""

from support import IS_CONTROL, build_fixture, deploy_fixture, read_log, run_scenario, start_cluster

GRANT = ("--root", "bank", "--root", "registry")


async def make_payment(cluster, token: str) -> None:
    await cluster.get_result("components/bank/call/record", {"tag": "payment"}, key="invoice-17", token=token)


async def scenario():
    async with start_cluster(1, shard_count=1) as source, start_cluster(1, shard_count=1) as target:
        for name in ("bank", "registry"):
            await deploy_fixture(source, name)
        if not IS_CONTROL:
            await source.query_json("token", "create", "trading", "--root", "registry")
        token = await source.query_json("token", "create", "trading", *GRANT, "--new-client")
        await make_payment(source, token["token"])
        await source.query_json("token", "revoke", token["id"])
        archive = source.directory / "cluster.backup"
        await source.query_json("backup", archive)
        await target.query_json("restore", archive)
        creation = await target.run_command("token", "create", "trading", *GRANT)
        if creation.exit_code != 0:
            assert "--replaces" in creation.stderr, creation.stderr
            creation = await target.run_command("token", "create", "trading", *GRANT, "--replaces", token["id"])
        await make_payment(target, creation.stdout.strip())
        count = len(await read_log(target, "bank"))
        if count == 1 and not IS_CONTROL:
            await target.query_json("token", "create", "trading", "--root", "registry")
        return [f"`token create` needed no flag, and the payment has execution_count={count}"] if count != 1 else []


build_fixture()
run_scenario(scenario)
