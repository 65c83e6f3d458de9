# test: pass
"""A gRPC client imports the ID of no component. The name must never designate a component that is created later.

The ID is in another shard than the session. The control opens the session in that shard.
"""

import cbor2
from support import COUNTER_V1, IS_CONTROL, Cluster, RawStream, run_reproduction
from vatwork.client import parse_component_id

DEPLOYMENT_COUNT = 3


def reproduce():
    cluster = Cluster(1, shard_count=2)
    stream = RawStream(cluster, 1)
    options = {"shard": 2 if IS_CONTROL else 1, "key": "raw", "idle_timeout_s": 600, "process": 7}
    session = stream.perform_request(open_session=options).session_opened.session
    absent = parse_component_id(cluster.deploy_component("bank", COUNTER_V1, 2)["component"])
    # Each deployment takes one ID for its session and one for its component.
    absent.counter += 2 * DEPLOYMENT_COUNT
    response = stream.perform_request(session={"session": session, "import_root": absent})
    if not response.HasField("imported"):
        return False, f"the import was refused: {response}"
    components = [
        cluster.deploy_component(f"unrelated{index}", COUNTER_V1, 2)["component"] for index in range(DEPLOYMENT_COUNT)
    ]
    assert absent in map(parse_component_id, components), f"none of components={components} has the imported ID"
    call = {"target": response.imported, "method": "increment", "arguments": {"body": cbor2.dumps({"amount": 5})}}
    submit = {"id": {"sequence": 1}, "call": call}
    response = stream.perform_request(session={"session": session, "process": 7, "submit": submit})
    return response.HasField("fulfilled"), f"a call to the name that was imported before the deployments: {response}"


run_reproduction(reproduce)
