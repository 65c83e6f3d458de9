"""Operators' requests."""

import dataclasses
import http.client

import pytest

from vatwork import ClientConfig, Operator, errors


def test_poison_call_is_inspected_and_skipped(cluster, session):
    name = cluster.deploy_component("test_worker_v1")
    operator = Operator(cluster.config_path)
    worker = session.import_name(name)
    worker.call("process_job", job=1)
    poison_call = worker.start_call("process_job", job=13)
    while (event := operator.find_poison_event(name)) is None:
        pass
    assert event["arguments"] == {"job": 13}
    assert [event["kind"] for event in operator.iter_queue(name)] == ["call"]
    assert [record["value"] for record in operator.iter_state(name)] == [{"history": ["1: job 1"]}]
    assert "job=13" in operator.list_trace_events(event["trace"])[0]["trap"]["cause"]
    with pytest.raises(errors.ConflictError, match=r"expected trap=2, but .* has trap=1"):
        operator.resume(name, skip=True, trap=2)
    assert operator.resume(name, skip=True)["status"] == "running"
    with pytest.raises(errors.ResolverDroppedError, match="skipped as dead letter 1"):
        poison_call.wait_for_result()


def test_token_has_only_its_grant_and_an_unreachable_endpoint_is_passed_over(cluster):
    name = cluster.deploy_component("counter_v1")
    config = ClientConfig.from_file(cluster.config_path)
    config = dataclasses.replace(config, endpoints=["invalid:port", *config.endpoints])
    operator = Operator(config)
    token = operator.create_token(name, "viewer", expires_in_s=3600)
    (summary,) = [summary for summary in operator.list_tokens() if summary["id"] == token["id"]]
    assert summary["expiry_unix_time_us"] > 0
    viewer = Operator(dataclasses.replace(config, token=token["token"]))
    assert any(name in record["action"] for record in viewer.iter_audit_records())
    with pytest.raises(errors.PermissionDeniedError, match="--read-state"):
        list(viewer.iter_state(name))
    operator.revoke_token(token["id"])
    with pytest.raises(errors.UnauthenticatedError):
        viewer.list_tokens()


def test_command_without_an_answer_is_not_reported_as_unreachable(cluster, monkeypatch):
    operator, receive_response = (
        Operator(cluster.config_path),
        http.client.HTTPConnection.getresponse,
    )

    def lose_response(connection):
        receive_response(connection).close()
        raise ConnectionResetError

    with monkeypatch.context() as patch:
        patch.setattr(http.client.HTTPConnection, "getresponse", lose_response)
        with pytest.raises(errors.NoAnswerError) as command:
            operator.create_token("unanswered", "viewer")
        with pytest.raises(errors.UnreachableError) as read:
            operator.list_tokens()
    assert command.value.is_outcome_unknown
    assert not isinstance(command.value, errors.UnreachableError)
    assert not read.value.is_outcome_unknown
    assert [token["label"] for token in operator.list_tokens()].count("unanswered") == 1
