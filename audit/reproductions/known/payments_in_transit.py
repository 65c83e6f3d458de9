# test: manual
# test: manual --restart
# test: manual --restore
# test: manual requires=release-0.3 --upgrade
"""Confirmed payments wait for a failed link. Each must precede its escrow's timeout, or its payer's proof.

Each escrow is in shard 2, and its payment leaves shard 3 by another path. While that link is down, `--restart` kills
every node, `--restore` moves a backup to a new cluster, and `--upgrade` replaces release 0.3. With `--collect` the
exit records are collected at once. With `--idle` the pairs of the reference trees close before the payments.
With `--upgrade-components` every component is upgraded during the outage. With `--early-exit` the payers that
are terminated end before the backup or the restart.
"""

import itertools
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import support
from support import BINARY, Cluster, refer_to, run_reproduction, wait_until

from audit.builds import compile_module
from audit.verdict import log_event

DEADLINE_MS = 15_000
# The node of the hub has the control group too, and reaches all others.
HUB_SHARD, ESCROW_SHARD, PAYER_SHARD = 1, 2, 3
RESULT_PATHS = ("tail_call", "resolver", "follower")
SESSION_PATHS = ("import", "result")
MESSAGE_PATHS = ("reference", "promise")
# Each trade is a path, and the event that the payment must precede.
TRADES = [
    *((path, "timeout") for path in (*SESSION_PATHS, *MESSAGE_PATHS, *RESULT_PATHS)),
    *((path, "forwarded") for path in ("reference", "promise", "resolver", "follower")),
    ("follower", "monitor"),
    ("follower", "rejection"),
    ("tail_call", "forwarded"),
]


def start_cluster(flags: list[str]) -> tuple[Cluster, dict[int, int], list[tuple[int, int]]]:
    """Returns the cluster, a node of each shard, and the directions between the escrows' and the payers' nodes."""
    # A sole voter does not lead after a restart until it has reached every node.
    replica_count = 3 if {"--restart", "--upgrade"} & set(sys.argv) else 1
    cluster = Cluster(3 * replica_count, flags, shard_count=3, replica_count=replica_count, has_proxy=True)
    replicas = {shard["shard"]: shard["replicas"] for shard in cluster.list_shards()}
    assert len({*replicas[1], *replicas[2], *replicas[3]}) == len(cluster.nodes), f"{replicas=}"
    pairs = list(itertools.product(replicas[ESCROW_SHARD], replicas[PAYER_SHARD]))
    return cluster, {shard: nodes[0] for shard, nodes in replicas.items()}, pairs + [pair[::-1] for pair in pairs]


def reproduce() -> tuple[bool, str]:
    is_upgrade = "--upgrade" in sys.argv
    flags = ["--exit-retention-s", "0"] if "--collect" in sys.argv else []
    support.BINARY = Path(os.environ["VATWORK_0_3_BINARY"]) if is_upgrade else BINARY
    module = compile_module(support.BINARY, Path(__file__).parent / "components/payment_paths.rs")
    cluster, nodes, link = start_cluster([] if is_upgrade else flags)
    sessions, references, executor = {}, {}, ThreadPoolExecutor(6)

    def import_name(name: str, shard: int) -> object:
        if shard not in sessions:
            sessions[shard] = cluster.connect_client(nodes[shard]).open_session(shard=shard)
        return sessions[shard].import_name(name)

    def get_shards(path: str) -> dict[str, int]:
        return (
            {"escrow": ESCROW_SHARD, "hub": PAYER_SHARD, "payer": HUB_SHARD}
            if path == "follower"
            else {"escrow": ESCROW_SHARD, "hub": HUB_SHARD, "payer": PAYER_SHARD}
        )

    def deploy_trade(index: int) -> None:
        for role, shard in get_shards(TRADES[index][0]).items():
            cluster.deploy_component(f"{role}{index}", module, shard)

    def get_events() -> dict[int, list[str]]:
        return {index: references[f"escrow{index}"].call("get_events") for index in range(len(TRADES))}

    def import_components() -> None:
        sessions.clear()
        for index, (path, _) in enumerate(TRADES):
            references.update({f"{r}{index}": import_name(f"{r}{index}", s) for r, s in get_shards(path).items()})

    def get_config() -> list[object]:
        """Returns the flag for the file that `connect_client` has written for the hub's node."""
        return ["--config", cluster.directory / f"client-{nodes[HUB_SHARD]}.toml"]

    def terminate_payers() -> None:
        for index, (_, event) in enumerate(TRADES):
            if event != "timeout":
                arguments = json.dumps({"admin": {"$ref": f"admin:payer{index}"}})
                cluster.query_json("call", "observer", "terminate_peer", arguments, *get_config())
            if event == "rejection":
                time.sleep(1)
                references[f"escrow{index}"].call("call_peer", peer=import_name(f"payer{index}", ESCROW_SHARD))

    list(executor.map(deploy_trade, range(len(TRADES))))
    cluster.deploy_component("observer", module, HUB_SHARD)
    import_components()
    for index, (path, event) in enumerate(TRADES):
        escrow, hub, payer = (f"{role}{index}" for role in ("escrow", "hub", "payer"))
        if path in RESULT_PATHS:
            cluster.call_method(escrow, "request_payment", hub=refer_to(hub), payer=refer_to(payer), path=path)
        elif path == "import":
            references[f"target{index}"] = import_name(escrow, PAYER_SHARD)
        else:
            references[escrow].call("introduce_self", receiver=import_name(hub, ESCROW_SHARD))
        if path == "result":
            references[f"target{index}"] = import_name(hub, PAYER_SHARD).call("take_peer")
        elif path == "reference":
            references[hub].call("pass_peer", receiver=import_name(payer, HUB_SHARD))
        elif path == "promise":
            references[payer].call("request_peer", hub=import_name(hub, PAYER_SHARD))
        if event == "monitor":
            references[escrow].call("monitor_peer", peer=import_name(payer, ESCROW_SHARD))
        elif event == "forwarded":
            import_name("observer", HUB_SHARD).call(
                "monitor_peer", peer=import_name(payer, HUB_SHARD), receiver=import_name(escrow, HUB_SHARD)
            )
    time.sleep(16 if "--idle" in sys.argv else 1)
    log_event(f"set up {nodes=}")
    start_s = time.monotonic()
    for index, (_, event) in enumerate(TRADES):
        if event == "timeout":
            references[f"escrow{index}"].call("set_deadline", delay_ms=DEADLINE_MS)
    cluster.block_directions(link)
    time.sleep(0.3)
    for index, (path, _) in enumerate(TRADES):
        if path in SESSION_PATHS:
            references[f"target{index}"].start_call("accept_payment").wait_for_ack()
            sessions[PAYER_SHARD].release_references(references[f"target{index}"])
        else:
            references[f"payer{index}"].call("send_payment")
    assert not any(get_events().values()), f"missed trigger: {get_events()}"
    if "--early-exit" in sys.argv:
        terminate_payers()
    if "--restore" in sys.argv:
        archive = cluster.scratch_directory / "archive"
        backup = cluster.run_command("backup", archive, *get_config())
        assert backup.exit_code == 0, backup
    assert time.monotonic() - start_s < DEADLINE_MS / 1000, "missed trigger: the deadlines have passed"
    if "--restore" in sys.argv:
        cluster.destroy()
        cluster, nodes, link = start_cluster(flags)
        cluster.block_directions(link)
        cluster.connect_client(nodes[HUB_SHARD])
        log_event(str(cluster.run_command("restore", archive, *get_config())))
        import_components()
    elif is_upgrade or "--restart" in sys.argv:
        for node in cluster.nodes:
            cluster.stop_node(node, signal.SIGTERM if is_upgrade else signal.SIGKILL)
        cluster.inner.binary, cluster.inner.node_flags = BINARY, flags
        for node in cluster.nodes:
            cluster.start_node(node)
        time.sleep(3)
        import_components()
    if "--upgrade-components" in sys.argv:
        names = [name for name in references if not name.startswith("target")]
        list(executor.map(lambda name: cluster.query_json("upgrade", name, module, "--restart", *get_config()), names))
    if "--early-exit" not in sys.argv:
        terminate_payers()
    time.sleep(DEADLINE_MS / 1000 + 3)
    log_event(f"during the outage: {get_events()}")
    for index in range(len(TRADES)):
        lines = cluster.run_command("inspect", f"escrow{index}", *get_config()).stdout.splitlines()
        print(TRADES[index], [line for line in lines if "Waiting for" in line])
    cluster.block_directions([])
    wait_until(lambda: all(len(events) >= 2 for events in get_events().values()), 40, 0.5)
    violations = {
        TRADES[index]: events
        for index, events in get_events().items()
        if events != ["payment", "timeout" if TRADES[index][1] == "timeout" else "proof"]
    }
    recount = cluster.run_command("recount")
    log_event(str(recount))
    return bool(violations) or recount.exit_code != 0, f"{violations=} of {len(TRADES)} trades; {recount.exit_code=}"


run_reproduction(reproduce)
