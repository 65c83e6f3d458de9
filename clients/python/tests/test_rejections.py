"""Each kind of rejection has its own exception."""

import pytest

from vatwork import errors


def test_failed_calls_raise_their_kind(cluster, session):
    probe = session.import_name(cluster.deploy_component("test_probe"))
    bank = session.import_name(cluster.deploy_component("test_bank", balance=10))
    with pytest.raises(errors.FailedError) as failure:
        bank.call("open_escrow", amount=11, counterparty=probe)
    assert failure.value.error == {"InsufficientFunds": {"balance": 10}}
    with pytest.raises(errors.TrappedError, match=r"probe\.rs"):
        probe.call("run", actions=["Panic"])
    with pytest.raises(errors.NoSuchMethodError, match="'Bank' has no method='withdraw'"):
        bank.call("withdraw")
    with pytest.raises(errors.InvalidArgumentsError, match="counterparty"):
        bank.call("open_escrow", amount=1)
    with pytest.raises(errors.ResolverDroppedError):
        probe.call("run", actions=[{"Defer": 1}, {"DropResolver": 1}])
    escrow = bank.call("open_escrow", amount=1, counterparty=probe)
    escrow.call("close")
    with pytest.raises(errors.RevokedError):
        escrow.call("close")


def test_unknown_nested_field_is_refused_unless_it_is_none(cluster, session):
    catalog = session.import_name(cluster.deploy_component("test_catalog"))
    key = {"symbol": "A", "side": "Buy", "price": 1}
    with pytest.raises(errors.InvalidArgumentsError, match=r"unknown field `key\.prise`"):
        catalog.call("insert_order", key=key | {"prise": 2}, quantity=1)
    assert catalog.call("insert_order", key=key | {"expiry": None}, quantity=1)


def test_upgrade_is_distinct_from_termination(cluster, session):
    name = cluster.deploy_component("test_probe")
    probe = session.import_name(name)
    bystander = session.import_name(cluster.deploy_component("test_probe"))
    termination = probe.monitor()
    deferred_call = probe.start_call("run", actions=[{"Defer": 1}])
    transient_item = probe.call("create_transient_item", serial=1)

    cluster.run_command("upgrade", name, "test_probe.wasm")
    with pytest.raises(errors.UpgradedError) as upgraded:
        deferred_call.wait_for_result()
    with pytest.raises(errors.AbandonedError) as abandoned:
        transient_item.call("get_serial")
    assert upgraded.value.incarnation == abandoned.value.incarnation == 1
    assert upgraded.value.component == abandoned.value.component
    with pytest.raises(errors.ResultTimeoutError):
        termination.wait_for_result(0)

    cluster.run_command("terminate", name)
    proof = termination.wait_for_result()
    assert probe.check_proof(proof)
    assert not bystander.check_proof(proof)
    with pytest.raises(errors.TerminatedError) as terminated:
        probe.call("run", actions=[])
    assert terminated.value.proof == proof
    with pytest.raises(errors.FailedError) as wrapped:
        bystander.call("run", actions=[{"TailCall": [probe, []]}])
    assert [type(cause) for cause in wrapped.value.causes] == [errors.TerminatedError]


def test_relayed_upgrade_is_an_unknown_outcome_with_its_marker(cluster, client, session):
    name = cluster.deploy_component("test_probe")
    decider = session.import_name(name)
    relay = session.import_name(cluster.deploy_component("test_probe"))
    relayed_call = relay.start_call("run", actions=[{"Relay": [decider, [{"Defer": 1}]]}])
    promise = relay.call("run", actions=[{"TailCall": [decider, [{"CreatePromise": 2}]]}])
    pipelined_call = promise.start_call("run", actions=[])
    direct_call = promise.watch()

    cluster.run_command("upgrade", name, "test_probe.wasm")
    for pending, kind in [
        (relayed_call, errors.FailedError),
        (pipelined_call, errors.FailedError),
        (direct_call, errors.UpgradedError),
    ]:
        with pytest.raises(kind) as failure:
            pending.wait_for_result()
        assert failure.value.is_outcome_unknown
        upgrade = failure.value.upgrade
        assert (upgrade.component.identify(), upgrade.incarnation) == (client.resolve_name(name), 1)
    assert client.get_generation(name) == (client.resolve_name(name), 0)


def test_failure_says_whether_its_outcome_is_unknown(cluster, client):
    session = client.open_session()
    probe = session.import_name(cluster.deploy_component("test_probe"))

    def get_verdict(operation):
        with pytest.raises(errors.VatworkError) as failure:
            operation()
        assert failure.value.upgrade is None
        return failure.value.is_outcome_unknown

    assert not get_verdict(lambda: probe.call("run", actions=["Fail"]))
    assert not get_verdict(lambda: probe.call("run", actions=object()))
    assert not get_verdict(lambda: session.import_name("absent"))
    assert get_verdict(lambda: probe.call("run", actions=[{"Defer": 1}, {"DropResolver": 1}]))
    pending = probe.start_call("run", actions=[{"Defer": 2}])
    assert get_verdict(lambda: pending.wait_for_result(0))
    session.close()
    assert get_verdict(pending.wait_for_result)
