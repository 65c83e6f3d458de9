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
