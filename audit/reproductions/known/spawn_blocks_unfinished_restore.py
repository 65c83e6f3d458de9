# test: race
"""An interrupted restore can be run again, even after a spawn in a shard that was added meanwhile.

The cluster may refuse the shard or the spawn, which names a restored module by its hash. The control leaves out the spawn.
"""

import signal
import time

import cbor2
from support import IS_CONTROL, Cluster, RawStream, build_module, run_reproduction, wait_until

ADDED_SHARD = 2


def spawn_component(cluster, module_hash: str):
    stream = RawStream(cluster, 1)
    options = {"shard": ADDED_SHARD, "key": "operator", "idle_timeout_s": 600, "process": 7}
    opened = stream.perform_request(open_session=options)
    if not opened.HasField("session_opened"):
        return opened
    session = opened.session_opened.session
    spawner = stream.perform_request(session={"session": session, "import_spawner": {}}).imported
    start_arguments, placement = {"body": cbor2.dumps({}), "slots": []}, {"shard": ADDED_SHARD}
    body = cbor2.dumps({"module": module_hash, "arguments": start_arguments, "labels": {}, "placement": placement})
    call = {"target": spawner, "method": "spawn", "arguments": {"body": body}}
    submit = {"id": {"sequence": opened.session_opened.next_sequence}, "call": call}
    return stream.perform_request(session={"session": session, "process": 7, "submit": submit})


def reproduce() -> tuple[bool, str]:
    module, original = build_module("party"), Cluster(1)
    original.deploy_component("party", module)
    module_hash = original.query_json("upload", module)["module"]
    for seed in range(80):
        assert original.send_http(1, "/v1/components/party/call/store_blob", {"seed": seed})[0] == 200
    original.query_json("backup", archive := original.scratch_directory / "archive", "--rate", 200)
    target = Cluster(1)
    initial_mib = target.measure_disk_mib()
    restore = target.start_command("restore", archive)

    def advance_restore() -> bool:
        restore.send_signal(signal.SIGCONT)
        time.sleep(0.01)
        restore.send_signal(signal.SIGSTOP)
        return target.measure_disk_mib() > initial_mib + 20

    assert wait_until(advance_restore, 60, 0)
    restore.kill()
    assert "a restore is unfinished" in target.run_command("cluster", "status").stdout, (
        "missed trigger: it has finished"
    )
    if target.run_command("cluster", "add-shard").exit_code == 0 and not IS_CONTROL:
        target.get_shard_status(ADDED_SHARD)
        print(spawn_component(target, module_hash))
    result = target.run_command("restore", archive)
    return result.exit_code != 0, f"the second run has {result=}"


run_reproduction(reproduce)
