"""The resend rules that a real cluster triggers only by chance."""

from vatwork._chains import Chain
from vatwork._dispatcher import (
    FETCH_INTERVAL_S,
    MAX_IN_FLIGHT_COUNT,
    Dispatcher,
    SpecialLane,
    Submission,
)
from vatwork.v1.gateway_pb2 import Request, Response, ServerFrame

LANE_CAPACITY = MAX_IN_FLIGHT_COUNT // 2


def create_dispatcher(lanes):
    dispatcher = Dispatcher()
    for sequence, lane in enumerate(lanes, start=1):
        request = Request(session={"submit": {"id": {"sequence": sequence}}})
        dispatcher.add_submission(Submission(request, shard=1, lane=lane))
    return dispatcher


def take_attempts(dispatcher, now):
    """Returns the request ID and the sequence number of each request."""
    requests = dispatcher.take_requests(now)
    return [(request.request_id, request.session.submit.id.sequence) for request in requests]


def deliver_response(dispatcher, now, **fields):
    dispatcher.handle_frame(ServerFrame(responses=[Response(**fields)]), now)


def test_refusal_of_a_resent_keyed_call_leaves_its_outcome_unknown():
    for attempt_count in (1, 2):
        dispatcher = Dispatcher()
        submission = Submission(Request(session={"submit": {"id": {"key": "a"}}}), shard=1, lane=1)
        dispatcher.add_submission(submission)
        for now in range(attempt_count):
            dispatcher.handle_stream_loss(now)
            [(request_id, _)] = take_attempts(dispatcher, now)
        deliver_response(dispatcher, 2, request_id=request_id, refused={"invalid": "quota"})
        assert submission.outcome.is_outcome_unknown == (attempt_count > 1)


def test_overload_resends_in_order_after_the_delay_and_stale_refusals_are_ignored():
    dispatcher = create_dispatcher([1] * 3)
    dispatcher.add_submission(Submission(Request(), shard=1, lane=SpecialLane.AFTER_ACKS))
    assert take_attempts(dispatcher, 0) == [(1, 1), (2, 2), (3, 3)]
    deliver_response(dispatcher, 0, request_id=1, accepted={})
    deliver_response(dispatcher, 0, request_id=2, refused={"overloaded_retry_after_ms": 500})
    assert take_attempts(dispatcher, 0.4) == []
    assert dispatcher.get_deadline(0.4) == 0.5
    assert take_attempts(dispatcher, 0.5) == [(4, 2), (5, 3)]
    deliver_response(dispatcher, 0.5, request_id=3, refused={"out_of_sequence_expected": 2})
    assert take_attempts(dispatcher, 1) == []


def test_route_reset_resends_one_window_of_its_shard():
    dispatcher = create_dispatcher([1] * 1000)
    take_attempts(dispatcher, 0)
    for shard, expected_sequences in [(2, []), (1, list(range(1, LANE_CAPACITY + 1)))]:
        dispatcher.handle_frame(ServerFrame(route_updates=[{"shard": shard, "is_reset": True}]), 0)
        assert [sequence for _, sequence in take_attempts(dispatcher, 1)] == expected_sequences


def test_saved_command_is_fetched_periodically_and_silence_is_a_stall():
    dispatcher = create_dispatcher([1])
    take_attempts(dispatcher, 0)
    deliver_response(dispatcher, 0, request_id=1, accepted={})
    assert not dispatcher.is_stalled(100)
    [request] = dispatcher.take_requests(FETCH_INTERVAL_S)
    assert request.session.fetch.sequence == 1
    assert dispatcher.is_stalled(100)


def test_neither_the_backlog_nor_the_refusal_of_one_target_delays_another():
    dispatcher = create_dispatcher([1] * 1000 + [2])
    attempts = take_attempts(dispatcher, 0)
    assert [sequence for _, sequence in attempts[:3]] == [1, 1001, 2]
    deliver_response(dispatcher, 0, request_id=1, refused={"overloaded_retry_after_ms": 500})
    request = Request(session={"submit": {"id": {"sequence": 1002}}})
    dispatcher.add_submission(Submission(request, shard=1, lane=2))
    assert [sequence for _, sequence in take_attempts(dispatcher, 0.1)] == [1002]


def test_message_to_a_promise_is_sent_after_every_earlier_command_and_before_every_later():
    dispatcher = create_dispatcher([1, 1, 1, SpecialLane.SESSION, 2])
    attempts = [attempt for _ in range(3) for attempt in take_attempts(dispatcher, 0)]
    assert [sequence for _, sequence in attempts] == [1, 2, 3, 4, 5]


def test_route_resets_neither_restart_nor_double_the_ack_timeout():
    dispatcher = create_dispatcher([1])
    for start_time in (0, 2):
        take_attempts(dispatcher, start_time)
        reset = ServerFrame(route_updates=[{"shard": 1, "is_reset": True}])
        dispatcher.handle_frame(reset, start_time + 1)
        assert take_attempts(dispatcher, start_time + 1.5)
        assert not dispatcher.is_stalled(start_time + 1.9)
        assert dispatcher.is_stalled(start_time + 2)
        dispatcher.handle_stream_loss(start_time + 2)


def test_only_a_reset_that_names_a_new_leader_is_followed_at_once():
    dispatcher = create_dispatcher([1])
    for now, (leader, is_immediate) in enumerate([(None, False), (2, True), (2, False), (3, True)]):
        take_attempts(dispatcher, now)
        update = {"shard": 1, "leader": leader, "is_reset": True}
        dispatcher.handle_frame(ServerFrame(route_updates=[update]), now)
        assert bool(take_attempts(dispatcher, now)) == is_immediate
    dispatcher.handle_frame(ServerFrame(route_updates=[{"shard": 1, "is_reset": True}]), 5)
    dispatcher.handle_frame(ServerFrame(route_updates=[{**update, "leader": 4}]), 5)
    assert take_attempts(dispatcher, 5)


def test_response_on_a_previous_stream_brings_the_fetch_forward():
    dispatcher = create_dispatcher([1])
    take_attempts(dispatcher, 0)
    deliver_response(dispatcher, 0, request_id=1, accepted={})
    dispatcher.handle_misdirected_response(0)
    assert take_attempts(dispatcher, FETCH_INTERVAL_S / 10)


def add_message(dispatcher, trace, lane=1, **fields):
    command_id = {"key": str(trace)} if fields.get("is_keyed") else {"sequence": trace}
    request = Request(session={"submit": {"id": command_id, "trace": trace}})
    dispatcher.add_submission(Submission(request, shard=1, lane=lane, trace=trace, **fields))


def take_predecessors(dispatcher, now):
    """Returns the trace, the predecessor's trace and `follows_refusal` of each request."""
    operations = (request.session for request in dispatcher.take_requests(now))
    return [
        (operation.submit.trace, operation.predecessor_trace, operation.follows_refusal)
        for operation in operations
    ]


def test_command_names_the_keyed_message_ahead_of_it_and_follows_its_refusal():
    dispatcher, chain = Dispatcher(), Chain()
    for trace in (1, 2, 3):
        add_message(dispatcher, trace, is_keyed=trace < 3, chain=chain)
    assert take_predecessors(dispatcher, 0) == [(1, 0, False), (2, 1, False), (3, 2, False)]
    deliver_response(dispatcher, 0, request_id=1, refused={"invalid": "unknown name"})
    deliver_response(dispatcher, 0, request_id=2, refused={"out_of_sequence_expected": 1})
    assert take_predecessors(dispatcher, 1) == [(2, 0, True), (3, 2, True)]


def test_exclusive_message_is_sent_between_the_acknowledgements_of_its_neighbours():
    for lane in (1, SpecialLane.SESSION):
        dispatcher = Dispatcher()
        add_message(dispatcher, 1)
        add_message(dispatcher, 2, lane, is_keyed=True, is_exclusive=True)
        add_message(dispatcher, 3)
        for trace in (1, 2, 3):
            attempts = take_predecessors(dispatcher, 0) + take_predecessors(dispatcher, 0)
            assert attempts == [(trace, 0, False)]
            deliver_response(dispatcher, 0, request_id=trace, accepted={})
