"""Components that move to another shard."""

import concurrent.futures
import time

import pytest

from vatwork import Operator, SessionPool, errors

TIMEOUT_S = 120


def test_followed_root_keeps_its_order_and_changes_to_the_host(cluster, client):
    name = cluster.deploy_component("counter_v1")
    generation, calls = client.get_generation(name), []
    with SessionPool(client) as pool, concurrent.futures.ThreadPoolExecutor() as executor:
        counter = pool.follow_name(name)
        for shard in (2, 3, 1, 2):
            arguments = ("move", name, f"--shard={shard}", "--max-pause=1min")
            move = executor.submit(cluster.run_command, *arguments)
            deadline = time.monotonic() + TIMEOUT_S
            while counter.shard != shard or not move.done():
                assert time.monotonic() < deadline, move.exception()
                calls.append(counter.start_call("increment", amount=1))
                time.sleep(0.001)
            assert client.find_host(name) == shard
        counter.send("increment", amount=1)
        assert [call.wait_for_result() for call in calls] == list(range(1, len(calls) + 1))
        assert counter.call("get") == len(calls) + 1
    assert (client.find_shard(name), client.get_generation(name)) == (1, generation)


def test_pool_replaces_an_ended_session_only_for_new_roots(cluster, client):
    name = cluster.deploy_component("counter_v1")
    with SessionPool(client) as pool:
        old_ids = {session["session"] for session in cluster.run_command("session", "list")}
        counter = pool.follow_name(name)
        assert counter.call("increment", amount=1) == 1
        for session in cluster.run_command("session", "list"):
            if session["session"] not in old_ids:
                cluster.run_command("session", "close", session["session"])
        assert pool.follow_name(name).call("increment", amount=1) == 2
        with pytest.raises(errors.UnknownSessionError):
            counter.call("increment", amount=1)


def test_operator_moves_a_component(cluster, client):
    name, operator = cluster.deploy_component("counter_v1"), Operator(cluster.config_path)
    for shard, max_pause_s, message in ((99, 60, "does not exist"), (2, 0, "would pause")):
        with pytest.raises(errors.ConflictError, match=message) as refusal:
            operator.move(name, shard, max_pause_s=max_pause_s)
        assert not refusal.value.is_outcome_unknown
    assert operator.move(name, 2, max_pause_s=60)["previous_shard"] == 1
    assert client.find_host(name) == 2
