# test: pass
# test: pass --remote
"""A cycle through an unresolved promise must get the credit of a cycle: 8 MiB at once, and 2 MiB each second.

A component sends 200 documents of 100 KB to a promise, which a later message in the same lane resolves.
With `--remote`, that message tells a decider in another shard to resolve it.
The control resolves the promise first.
"""

import sys
import time

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

DOCUMENT_COUNT = 200


def reproduce() -> tuple[bool, str]:
    module, cluster = build_module("cycler"), Cluster(3, shard_count=2)
    for shard, name in enumerate(("requester", "sender"), 1):
        cluster.deploy_component(name, module, shard)
    cluster.call_method("sender", "set_peers", index=0, peers=[refer_to("requester")])
    if "--remote" in sys.argv:
        cluster.call_method("requester", "set_peers", index=0, peers=[refer_to("requester")])
        cluster.call_method("sender", "delegate_target", decider=refer_to("requester"))
    start_s, arguments = time.monotonic(), {"document_count": DOCUMENT_COUNT, "resolves_first": IS_CONTROL}
    cluster.call_method("requester", "request_documents", peer=refer_to("sender"), **arguments)
    wait_until(lambda: cluster.call_method("sender", "get_summary")[0] == DOCUMENT_COUNT, 45, 1)
    sent_count = cluster.call_method("sender", "get_summary")[0]
    return sent_count < DOCUMENT_COUNT, f"{sent_count=} of {DOCUMENT_COUNT} after {time.monotonic() - start_s:.0f} s"


run_reproduction(reproduce)
