# test: pass
"""A syscall with a name that the component has dropped, or never held, must trap or have no effect.

The control keeps the names, and shows that the same syscalls succeed with them.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, build_module, refer_to, run_reproduction, wait_until

NULL = [1, 0xF6, 0]
CONTEXT = [1, 3, 0x82, 0x80, 0xF6]
RESOLVER_KIND, COLLECTION_KIND, TIMER_KIND = 2, 5, 6
# A slot may hold a stale resolver, and a record's slot an expired timer.
STALE_SLOTS = {("CreateObject", RESOLVER_KIND), ("Send slot", RESOLVER_KIND), ("CreateObject", TIMER_KIND)}


def encode_varint(value):
    return [value] if value < 128 else [value & 127 | 128, *encode_varint(value >> 7)]


def encode_text(text):
    return [len(text), *text.encode()]


def list_syscalls(name, root):
    value, method = [3, 0xA1, 0xF6, 0, 1, *name], encode_text("record_call")
    return {
        "CreateObject": [0, *encode_text("Party"), 1, *value],
        "ReadObject": [1, *name],
        "GetEntry": [5, *name, 0],
        "CountEntries": [9, *name],
        "Send": [10, *name, *method, *NULL, 0],
        "Send slot": [10, *root, *encode_text("absent"), *value, 1],
        "MakeResolverDurable": [14, *name],
        "Forward": [10, *root, *encode_text("list_events"), *NULL, 2, *name],
        "Resolve": [13, *name, 0, *NULL],
        "Watch": [15, 1, *name, *encode_text("Party.record_proof"), *CONTEXT, 0],
        "CancelTimer": [17, *name],
        "Monitor": [18, *name],
        "CheckProof": [19, *name, *root],
        "CheckOwner": [23, *name, *root],
        "WriteObject": [2, *name, *CONTEXT, 0],
        "Revoke": [3, *name],
    }


def reproduce():
    module, cluster = build_module("forger"), Cluster(1, shard_count=2)
    for name, shard in {"forger": 1, "victim": 1, "contract": 2}.items():
        cluster.deploy_component(name, module, shard)
    for name in ("forger", "victim"):
        cluster.call_method(name, "create_names", peer=refer_to("victim"))
        cluster.call_method(name, "start_monitor", id=1, peer=refer_to("contract"))
    cluster.call_method("contract", "send_and_exit", id=1, peer=refer_to("forger"))
    assert wait_until(lambda: len(cluster.call_method("forger", "list_events")) == 2, 10)
    if not IS_CONTROL:
        cluster.call_method("forger", "drop_names")
    forger = cluster.connect_client().open_session().import_name("forger")

    def invoke_syscall(request):
        try:
            return forger.call("invoke_syscalls", requests=[request])[0]
        except Exception as error:
            assert "trap" in repr(error).lower(), repr(error)
            return None

    created = invoke_syscall([12])
    epoch = created[2 : next(index for index in itertools.count(2) if created[index] < 128) + 1]
    root = [0, *epoch, 0]
    requests = {
        (label, kind, lifetime, serial): request
        for kind, lifetime, serial in itertools.product(range(7), range(3), range(14))
        for label, request in list_syscalls([kind, *epoch, *encode_varint(lifetime << 44 | serial)], root).items()
        # The component still holds its root and the root's map.
        if (kind, lifetime, serial) not in [(0, 0, 0), (COLLECTION_KIND, 0, 1)]
    }
    with ThreadPoolExecutor(8) as pool:
        results = dict(zip(requests, pool.map(invoke_syscall, requests.values()), strict=True))
    accepted = {key: result for key, result in results.items() if result is not None}
    # Absent, Stale and Flag(false) have no effect.
    effective = [
        (label, kind, *rest)
        for (label, kind, *rest), result in accepted.items()
        if result not in ([1], [2], [3, 0]) and (label, kind) not in STALE_SLOTS
    ]
    print(effective)

    def count_events(expected_kind):
        return sum(kind == expected_kind for kind, *_ in cluster.call_method("victim", "list_events"))

    # A forged resolver must not designate the receiver's own resolver of the same name.
    cluster.call_method("forger", "keep_reference", peer=refer_to("victim"))
    names = ([0, *epoch, *encode_varint(serial)] for serial in range(1, 2000))
    victim = next(name for name in names if invoke_syscall([1, *name]) == [1])
    body = [0xA1, 0x68, *b"resolver", 0xA1, 0xF6, 0]
    for lifetime, serial in itertools.product(range(2), range(1, 14)):
        resolver = [RESOLVER_KIND, *epoch, *encode_varint(lifetime << 44 | serial)]
        invoke_syscall([10, *victim, *encode_text("resolve_argument"), len(body), *body, 1, *resolver, 0])
    assert wait_until(lambda: count_events("resolver") == 26, 10)
    call_count = count_events("call")
    print(cluster.query_json("recount"))
    assert not IS_CONTROL or (effective and call_count), "the held names had no effect"
    has_failed = not IS_CONTROL and (effective or call_count)
    return has_failed, f"syscall_count={len(results)}, effective_count={len(effective)}, call_count={call_count}"


run_reproduction(reproduce)
