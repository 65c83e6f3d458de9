# test: pass
"""A failed notification stays a dead letter after its component terminates.

Its context must stay readable, and a redelivery that fails must keep it. The control does not terminate the component.
"""

import time

from support import IS_CONTROL, Cluster, build_agent, create_root_reference, run_reproduction, wait_until


def run_scenario():
    module, _ = build_agent()
    cluster = Cluster()
    for name, shard in (("contract", 1), ("bank", 2)):
        cluster.query_json("deploy", name, module, "--shard", shard)
    cluster.call_method("contract", "set_failing", is_failing=True)
    cluster.call_method(
        "contract", "send_items", target=create_root_reference("bank"), stream="s", count=3, byte_count=8, is_call=True
    )
    assert wait_until(lambda: len(cluster.query_json("dead-letters", "contract")) == 3, 20)
    expected_context = cluster.query_json("dead-letters", "contract", "--show", 2)["arguments"]
    if not IS_CONTROL:
        cluster.query_json("terminate", "contract")
    time.sleep(3)
    context = cluster.query_json("dead-letters", "contract", "--show", 2)["arguments"]
    redelivery = cluster.run_command("dead-letters", "contract", "--redeliver-all")
    time.sleep(3)
    letter_count = len(cluster.query_json("dead-letters", "contract"))
    return context == expected_context and letter_count == 3, (
        f"context={context} expected_context={expected_context}; output={redelivery.stdout!r} "
        f"exit_code={redelivery.returncode}, no handler succeeded, and letter_count={letter_count} of 3 remain"
    )


run_reproduction(run_scenario)
