# test: fail
# known issue: Hangs and crashes
# trigger: A moved component's home is unavailable
# effect: Its delivered messages [still count toward its quota](journal/bugs/home-outage-disables-credit.md#left-open),
#   which can stop it. A shortage of disk space does not slow its spawns, or its large results for a client.
# avoid: Repair the home, or do not move the component.
"""A moved sender must regain its storage quota when its queue drains, also while its home is unavailable.

Its messages to a suspended bank fill its `storage_quota_mib=1`. Its home fails, and the bank is resumed. The control has
the same outage, and a sender that was deployed in the host.
"""

import time

from support import IS_CONTROL, build_module, refer_to, run_reproduction, start_separate_shards, wait_until
from vatwork import errors

DOCUMENT_BYTES = 200_000
WAIT_S = 15


def reproduce():
    module = build_module("payer")
    cluster, home, node, (host, bank_shard, _) = start_separate_shards(node_flags=["--storage-quota-mib", "1"])
    cluster.deploy_component("bank", module, bank_shard)
    cluster.deploy_component("sender", module, host if IS_CONTROL else home)
    cluster.query_json("move", "sender", "--shard", host, "--max-pause", "5s")
    cluster.call_method("sender", "set_bank", bank=refer_to("bank"))
    sender = cluster.connect_client().open_session(shard=host).import_name("sender")

    def try_send_document():
        time.sleep(0.5)
        try:
            sender.call("send_document", byte_count=DOCUMENT_BYTES)
        except errors.TrappedError as error:
            assert "storage_quota_bytes" in str(error), f"{error=}"
            return False
        return True

    cluster.query_json("suspend", "bank")
    assert not all(try_send_document() for _ in range(10)), "the sender did not reach its quota"
    cluster.stop_node(node)
    cluster.query_json("resume", "bank")
    assert wait_until(lambda: cluster.query_json("inspect", "bank")["summary"]["queued_event_count"] == 0, 10)
    can_send = wait_until(try_send_document, WAIT_S)
    cluster.start_node(node)
    assert wait_until(try_send_document, 60), "the sender is at its quota even after the outage"
    return not can_send, f"with an empty queue and no home for {WAIT_S} s: {can_send=}"


run_reproduction(reproduce)
