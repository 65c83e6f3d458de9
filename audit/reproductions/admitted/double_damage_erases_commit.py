# test: pass requires=release-0.4 --upgrade
# test: pass
# test: pass --deleted
"""A sole replica whose log's end and `synced-position` are both zeroed must not serve without its last call.

The control leaves `synced-position` intact. So does `--upgrade`, in which release 0.4 has written the log.
"""

import os
import re
import struct
import sys
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, build_module, run_reproduction, wait_until

EVENT = "acknowledged-payment"
# Salt, checksum, length of the operations, oldest segment, continuation flag.
FRAME_HEADER = struct.Struct("<8sIQQB")


def erase_last_call(directory):
    paths = [path for path in directory.rglob("*.log") if re.fullmatch(r"\w+-\w+-\w+", path.stem)]
    (path,) = (path for path in paths if EVENT.encode() in path.read_bytes())
    segment = path.read_bytes()
    salt = FRAME_HEADER.unpack_from(segment)[0]
    start_offset, marker_offset = segment.rindex(salt, 0, segment.index(EVENT.encode())), segment.rindex(salt)
    with path.open("r+b") as file:
        file.seek(start_offset)
        file.write(bytes(marker_offset - start_offset + FRAME_HEADER.size))


def reproduce():
    is_upgrade = "--upgrade" in sys.argv
    first_binary = Path(os.environ["VATWORK_0_4_BINARY"]) if is_upgrade else BINARY
    module, cluster = build_module(binary=first_binary), Cluster(1, binary=first_binary)
    cluster.deploy_component("ledger", module)
    assert cluster.send_http("components/ledger/call/record_event", {"event": EVENT})[0] == 200
    cluster.stop_node(1)
    erase_last_call(cluster.get_node_directory(1))
    for path in [] if IS_CONTROL or is_upgrade else cluster.get_node_directory(1).rglob("synced-position"):
        if "--deleted" in sys.argv:
            path.unlink()
        else:
            path.write_bytes(bytes(path.stat().st_size))
    log_offset = len(cluster.get_log_path(1).read_text())
    cluster.inner.binary = BINARY
    cluster.start_node(1)

    def is_serving():
        return cluster.send_http("components/ledger/call/get_events", node=1)[0] == 200

    wait_until(lambda: not cluster.is_running(1) or is_serving(), 20)
    if not is_serving():
        return False, "the node does not serve"
    events, log = cluster.get_events("ledger"), cluster.get_log_path(1).read_text()[log_offset:]
    warnings = [line[:200] for line in log.splitlines() if "WARN" in line or "ERROR" in line]
    return events != [EVENT], f"{events=}, expected={[EVENT]}; {warnings=}"


run_reproduction(reproduce)
