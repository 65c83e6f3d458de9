# test: pass
# test: pass --admin
"""`rollout rollback 1` must change only the components that rollout 1 upgraded.

Rollout 1 upgrades one canary and is aborted. Rollout 2 then upgrades the others. The control leaves out rollout 2.
With `--admin` a gRPC session instead calls each other component's `Admin.upgrade` with `expected_incarnation` and no
key. Its control passes a key.
"""

import sys

from support import IS_CONTROL, Cluster, build_agent, run_reproduction, wait_until
from vatwork import Client, Reference
from vatwork.v1.session_pb2 import AllocatedId, SessionRequest

# The body is an empty CBOR map.
NO_ARGUMENTS = {"body": b"\xa0", "slots": []}


def upgrade_through_admin(cluster, name, module_hash):
    component = cluster.query_json("inspect", name)["summary"]["component"]
    shard, epoch, counter = map(int, component.removeprefix("c").split("."))
    with Client(cluster.config_path) as client, client.open_session(shard=shard) as session:
        # The Python client has no method for the protocol's `import_admin`.
        request = SessionRequest(import_admin=AllocatedId(shard=shard, epoch=epoch, counter=counter))
        response = session._driver.run_operation(session._driver.perform_request(session._create_submission(request)))
        admin = Reference._from_name(session, response.imported)
        key = {"key": "program"} if IS_CONTROL else {}
        admin.call("upgrade", module=module_hash, arguments=NO_ARGUMENTS, options={"expected_incarnation": 1}, **key)


def run_scenario():
    old_module, new_module = build_agent()
    cluster = Cluster()
    names = [f"worker-{index}" for index in range(8)]
    for name in names:
        cluster.query_json("deploy", name, old_module)

    def get_versions():
        return {name: cluster.call_method(name, "get_version") for name in names}

    start = cluster.start_command(
        "rollout", "start", new_module, "--from", old_module, "--soak", "5min", "--concurrency", 1
    )
    assert wait_until(lambda: "soaking" in cluster.run_command("rollout", "status", 1).stdout, 60)
    cluster.query_json("rollout", "abort", 1)
    start.wait(30)
    if "--admin" in sys.argv:
        module_hash = cluster.run_command("upload", new_module).stdout
        for name, version in get_versions().items():
            if version == 1:
                upgrade_through_admin(cluster, name, module_hash)
        assert set(get_versions().values()) == {2}
    elif not IS_CONTROL:
        cluster.query_json("rollout", "start", new_module, "--from", old_module, "--canary", 0)
    previous_versions = get_versions()
    status = " ".join(cluster.run_command("rollout", "status", 1).stdout.split())
    rollback = cluster.run_command("rollout", "rollback", 1)
    changed_count = sum(version != previous_versions[name] for name, version in get_versions().items())
    print(status)
    return (
        changed_count <= 1,
        f"rollout 1 upgraded 1 component; its rollback has exit_code={rollback.returncode} changed_count={changed_count}",
    )


run_reproduction(run_scenario)
