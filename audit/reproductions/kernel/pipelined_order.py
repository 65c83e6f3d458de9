# test: pass
"""Messages to a promise join the sender's order when its shard learns the resolution.

A component sends numbered messages to a promise. In a later delivery it resolves the promise with a receiver,
and then sends the next number to that receiver. The receiver must see the numbers in order.
The control sends 100 small messages, which fit in the promise's first turn.
"""

from support import (
    IS_CONTROL,
    build_module,
    call_method,
    deploy_component,
    format_reference,
    run_reproduction,
    start_cluster,
    wait_until,
)

# The number of pipelined messages, and the bytes of each.
CASES = [(100, 0), (1, 0)] if IS_CONTROL else [(130, 0), (20, 4000)]


async def run_scenario() -> tuple[bool, str]:
    module, failures = build_module("promise_cases"), []
    async with start_cluster(node_count=3, shard_count=2) as cluster:
        for index, (message_count, pipelined_bytes) in enumerate(CASES):
            for receiver_shard in (1, 2):
                sender, receiver = (f"{role}-{index}-{receiver_shard}" for role in ("sender", "receiver"))
                await deploy_component(cluster, sender, module, 1)
                await deploy_component(cluster, receiver, module, receiver_shard)
                await call_method(
                    cluster, sender, "send_to_promise", message_count=message_count, payload_bytes=pipelined_bytes
                )
                await call_method(cluster, sender, "resolve_and_send", receiver=format_reference(receiver))
                sequences = await wait_until(
                    lambda: call_method(cluster, receiver, "list_sequences"), lambda all: len(all) > message_count, 30
                )
                if sorted(sequences) != list(range(message_count + 1)):
                    raise RuntimeError(f"the receiver has sequences={sequences}")
                overtaken_count = message_count - sequences.index(message_count)
                print(f"{message_count=} {pipelined_bytes=} {receiver_shard=}: {overtaken_count=}")
                failures += [overtaken_count] if sequences != sorted(sequences) else []
    if failures:
        return (
            False,
            f"the last message overtook earlier ones of its sender in {len(failures)} of {2 * len(CASES)} cases",
        )
    return True, "every receiver saw its sender's messages in order"


run_reproduction(run_scenario)
