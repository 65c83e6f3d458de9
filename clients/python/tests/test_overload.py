"""Refusals for overload."""

import contextlib

import pytest

from vatwork import errors
from vatwork._limiter import ClientBudget, Limiter


def acquire_all_permits(limiter, now, target):
    permits = []
    with contextlib.suppress(errors.OverloadedError):
        while True:
            limiter.check_capacity(now, target)
            permits.append(limiter.issue_permit(now, target, 0))
    return permits


def test_refusals_cut_the_limit_once_and_leave_capacity_for_another_target():
    limiter = Limiter(ClientBudget())
    permits = acquire_all_permits(limiter, 0, "flooded")
    assert len(permits) == 16_384
    for permit in permits:
        limiter.report_overload(permit, 0)
        limiter.release_permit(permit, is_answered=True)
    assert len(acquire_all_permits(limiter, 0, "flooded")) == 12_288
    assert acquire_all_permits(limiter, 0, "other")


def test_excess_calls_are_refused_and_only_the_others_run_in_order(cluster, client):
    name, bystander_name = (cluster.deploy_component("counter_v1") for _ in range(2))
    with client.open_session(shard=1) as session:
        counter = session.import_name(name)
        cluster.run_command("suspend", name)
        saved_calls, retry_delays = [], []
        while len(saved_calls) < 16_384 or not retry_delays:
            calls = []
            try:
                calls.extend(counter.start_call("increment", amount=1) for _ in range(1000))
            except errors.OverloadedError as refusal:
                retry_delays.append(refusal.retry_after_s)
            for call in calls:
                try:
                    call.wait_for_ack()
                    saved_calls.append(call)
                except errors.OverloadedError as refusal:
                    retry_delays.append(refusal.retry_after_s)
        assert min(retry_delays) > 0
        with pytest.raises(errors.OverloadedError):
            counter.call_with_key("key", "increment", amount=1)
        with client.open_session(shard=1) as other_session:
            assert other_session.import_name(bystander_name).call("increment", amount=1) == 1

        cluster.run_command("resume", name)
        assert [call.wait_for_result() for call in saved_calls] == list(range(1, 16_385))
        assert counter.call_with_key("key", "increment", amount=1) == 16_385
