# test: pass
"""The end of a sole replica's log is zeroed, from the frame of its last call on. It must not serve without that call.

The control leaves the end marker intact.
"""

import re
import struct

from support import IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

EVENT = "acknowledged-payment"
# Salt, checksum, length of the operations, oldest segment, continuation flag.
FRAME_HEADER = struct.Struct("<8sIQQB")


def erase_last_call(directory):
    paths = [path for path in directory.rglob("*.log") if re.fullmatch(r"\w+-\w+-\w+", path.stem)]
    (path,) = (path for path in paths if EVENT.encode() in path.read_bytes())
    segment = path.read_bytes()
    salt = FRAME_HEADER.unpack_from(segment)[0]
    start_offset, marker_offset = segment.rindex(salt, 0, segment.index(EVENT.encode())), segment.rindex(salt)
    print(f"erased_frame_count={segment.count(salt, start_offset, marker_offset)}")
    with path.open("r+b") as file:
        file.seek(start_offset)
        file.write(bytes(marker_offset - start_offset + (0 if IS_CONTROL else FRAME_HEADER.size)))


def reproduce():
    module, cluster = build_module("party"), Cluster(1)
    cluster.deploy_component("ledger", module)
    assert cluster.send_http(1, "/v1/components/ledger/call/record_event", {"event": EVENT})[0] == 200
    cluster.stop_node(1)
    erase_last_call(cluster.get_node_directory(1))
    cluster.start_node(1)

    def is_serving():
        return cluster.send_http(1, "/v1/components/ledger/call/get_events")[0] == 200

    wait_until(lambda: not cluster.is_running(1) or is_serving(), 20)
    if not is_serving():
        return False, f"the node does not serve: {cluster.get_log_path(1).read_text()[-400:]}"
    events = cluster.call_method("ledger", "get_events")
    return events != [EVENT], f"events={events}, expected={[EVENT]}"


run_reproduction(reproduce)
