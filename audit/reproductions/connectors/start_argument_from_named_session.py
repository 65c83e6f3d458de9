# test: pass
"""A `$ref` to a named session's reference, in the arguments of `upgrade` or `deploy`, must not pass another object.

The command must pass that object or fail. The control passes `root:COMPONENT`.
"""

import json

from support import IS_CONTROL, build_fixture, call_method, deploy_fixture, run_scenario, start_cluster


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        violations = []
        await deploy_fixture(cluster, "bank")
        await deploy_fixture(cluster, "contract")
        # The session's first name is the root of `bank`, and its second is the escrow.
        escrow = await call_method(cluster, "bank", "create_child", "--session", "desk", label="escrow")
        print("escrow:", escrow)
        peer = {"$ref": "root:bank"} if IS_CONTROL else escrow
        commands = {
            "contract": [
                "upgrade",
                "contract",
                build_fixture(),
                json.dumps({"other": [{"$ref": "spawner"}, {"$ref": "root:bank"}], "peer": peer}),
            ],
            "new": [
                "deploy",
                "new",
                build_fixture(),
                json.dumps({"other": [{"$ref": "spawner"}, {"$ref": "admin:bank"}], "peer": peer}),
            ],
            "bank": [
                "upgrade",
                "bank",
                build_fixture(),
                json.dumps({"other": {"$ref": "root:contract"}, "peer": peer}),
            ],
        }
        for name, command in commands.items():
            result = await cluster.run_command(*command)
            print(command[:2], result)
            if result.exit_code == 0:
                method, arguments = ("read_log", {"start": 0}) if IS_CONTROL else ("get_label", {})
                _, response = await cluster.send_request(
                    f"components/{name}/call/call_peer", {"method": method, "arguments": arguments}
                )
                if response.get("result") != ([] if IS_CONTROL else "escrow"):
                    violations.append(f"`{command[0]} {name}` exited with 0, and the stored peer answers {response}")
            elif IS_CONTROL:
                raise RuntimeError(f"command={command} failed: {result.stderr}")
        return violations


build_fixture()
run_scenario(scenario)
