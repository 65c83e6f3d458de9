//! The protobuf form of frames.

use prost::Message;
use vatwork_abi::{LocalName, Reason, Rejection, Value};
use vatwork_api::{
    ClientFrame, ClientRequest, MAX_FRAME_REQUEST_COUNT, RouteUpdate, ServerFrame, proto,
};
use vatwork_types::{
    NodeId, ShardId, TraceId,
    cluster_map::{ClusterMap, ShardPlacement},
    control::{ControlRequest, ControlResponse},
    inspect::{Query, Report},
    overload::{Cause, Overload},
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
};

fn parse_id<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().unwrap()
}

fn create_value() -> Value {
    let kinds = ["object", "promise", "resolver", "component", "proof", "collection", "timer"];
    Value { body: vec![1, 2], slots: kinds.map(|kind| parse_id(&format!("{kind}:7.8"))).into() }
}

fn list_operations() -> Vec<SessionOperation> {
    let (target, proof): (LocalName, _) = (parse_id("object:1.2"), parse_id("proof:3.4"));
    let commands = [
        Command::Call {
            target,
            method: "a".into(),
            arguments: create_value(),
            names_promise: true,
        },
        Command::Call {
            target,
            method: "b".into(),
            arguments: Value::null(),
            names_promise: false,
        },
        Command::Send { target, method: "c".into(), arguments: create_value() },
        Command::Watch { promise: target },
        Command::Monitor { object: target },
        Command::CheckProof { proof, object: target },
        Command::Release { names: vec![target, proof] },
    ];
    let mut operations = vec![
        SessionOperation::Import(Capability::Root(parse_id("c1.2.3"))),
        SessionOperation::Import(Capability::Admin(parse_id("c4.5.6"))),
        SessionOperation::Import(Capability::Spawner),
        SessionOperation::Identify(target),
        SessionOperation::Fetch(CommandId::Key("key".into())),
        SessionOperation::DiscardResults(vec![1..4, 9..10]),
        SessionOperation::KeepAlive,
        SessionOperation::Close,
        SessionOperation::TakeOver {
            previous_owner: vatwork_types::ProcessId(6),
            skips_sequences: true,
        },
        SessionOperation::ForceClose { discards_keys: true },
    ];
    operations.extend(commands.map(|command| SessionOperation::Submit {
        id: CommandId::Sequence(u64::MAX),
        trace: TraceId(5),
        command,
    }));
    operations
}

#[test]
fn every_request_survives_encoding() {
    let session = parse_id("s2.3.4");
    let bodies = [
        RequestBody::Shard(
            ShardId(2),
            ShardRequest::OpenSession {
                key: "k".into(),
                idle_timeout_s: 9,
                sheds_load: true,
                process: vatwork_types::ProcessId(8),
                options: Default::default(),
            },
        ),
        RequestBody::Shard(ShardId(3), ShardRequest::Inspect(Query::Statistics)),
        RequestBody::Shard(ShardId(4), ShardRequest::GetGeneration(parse_id("c3.1.2"))),
        RequestBody::Control(ControlRequest::PutModule { wasm: vec![0, 255].into() }),
        RequestBody::Control(ControlRequest::ResolveName { name: "counter".into() }),
    ];
    let requests = list_operations()
        .into_iter()
        .map(|operation| ClientRequest::from_operation(session, operation))
        .chain(bodies.map(ClientRequest::Routed))
        .chain([ClientRequest::ImportName { session, name: "counter".into() }])
        .chain(list_operations().into_iter().map(|operation| {
            let check = vatwork_api::KeyCheck {
                session_key: "k".into(),
                other_shards: [ShardId(3)].into(),
            };
            ClientRequest::from_operation(session, operation).with_key_check(Some(check.into()))
        }));
    let frame = ClientFrame { requests: (0..).zip(requests).collect() };
    let bytes = proto::ClientFrame::from(frame.clone()).encode_to_vec();
    assert_eq!(proto::ClientFrame::decode(&*bytes).unwrap().try_into(), Ok(frame));
}

fn create_rejection() -> Rejection {
    let component = parse_id("component:1.2");
    let causes = vec![
        Reason::Trapped { message: "panic".into() },
        Reason::Upgraded { component, incarnation: 3 },
        Reason::Abandoned { component, incarnation: 4 },
        Reason::Revoked,
        Reason::ResolverDropped,
        Reason::NoSuchMethod { kind: "Counter".into(), method: "reset".into() },
        Reason::InvalidArguments { message: "amount".into() },
        Reason::Terminated { proof: parse_id("proof:5.6") },
    ];
    Rejection { reason: Reason::Failed { error: create_value() }, causes }
}

#[test]
fn encoded_rejection_states_its_unknown_outcome_and_its_marker() {
    let rejection = proto::Rejection::from(create_rejection());
    assert!(rejection.outcome_unknown);
    assert_eq!(rejection.upgrade.map(|upgrade| upgrade.incarnation), Some(3));
    let rejection = proto::Rejection::from(Rejection::from(Reason::Revoked));
    assert_eq!((rejection.outcome_unknown, rejection.upgrade), (false, None));
}

#[test]
fn every_response_survives_encoding() {
    let (session, name) = (parse_id("s2.3.4"), parse_id("promise:1.2"));
    let shards = [(ShardId(1), ShardPlacement::new([NodeId(1)].into(), NodeId(1)))].into();
    let map = Box::new(ClusterMap { shards, ..ClusterMap::default() });
    let errors = [
        RequestError::from_overload(Cause::DiskSpace, 0),
        RequestError::OutOfSequence { expected: 2 },
        RequestError::SessionFenced { session },
        RequestError::LoadShed {
            retry_after_ms: 50,
            overload: Overload {
                cause: Cause::DownstreamQueue,
                component: Some("c2.1.17".parse().unwrap()),
            },
        },
        RequestError::UnknownSession { session },
        RequestError::NoStoredResult,
        RequestError::Invalid { message: "a".into() },
        RequestError::NotFound { message: "b".into() },
        RequestError::Conflict { message: "c".into() },
        RequestError::PermissionDenied { message: "d".into() },
        RequestError::UncheckedKey { message: "f".into() },
        RequestError::TokenRevoked { message: "e".into() },
        RequestError::ShardLost { message: "f".into() },
    ];
    let responses = [
        Response::Done,
        Response::SessionOpened {
            session,
            next_sequence: 7,
            owner: vatwork_types::ProcessId(8),
            idle_timeout_s: 9,
            key_deadline: 10,
        },
        Response::Imported(name),
        Response::Generation { generation: 0, host: Some(ShardId(4)) },
        Response::Accepted { promise: None, fingerprint: 0, host: Some(ShardId(4)) },
        Response::Refused(RequestError::Moved { shard: ShardId(4) }),
        Response::Identified(parse_id("c1.2.3")),
        Response::Accepted { promise: None, fingerprint: 0, host: None },
        Response::Accepted { promise: Some(name), fingerprint: 7, host: None },
        Response::Settled(Ok(create_value())),
        Response::Settled(Err(create_rejection())),
        Response::Report(Box::new(Report::Statistics(Default::default()))),
        Response::Control(Box::new(ControlResponse::Module(vec![1].into()))),
        Response::Control(Box::new(ControlResponse::ClusterMap(map))),
    ];
    let frame = ServerFrame {
        responses: (0..).zip(responses.into_iter().chain(errors.map(Response::Refused))).collect(),
        route_updates: vec![
            RouteUpdate { shard: ShardId(1), leader: None, is_reset: true },
            RouteUpdate { shard: ShardId(2), leader: Some(NodeId(0)), is_reset: false },
        ],
        topology_version: 11,
    };
    let bytes = proto::ServerFrame::from(frame.clone()).encode_to_vec();
    assert_eq!(proto::ServerFrame::decode(&*bytes).unwrap().try_into(), Ok(frame));
}

#[test]
fn frame_of_a_million_empty_requests_is_refused_without_storing_them() {
    let frame = proto::ClientFrame::decode(&*[0x0a_u8, 0].repeat(1_000_000)).unwrap();
    assert_eq!(frame.requests.len(), MAX_FRAME_REQUEST_COUNT + 1);
    assert!(ClientFrame::try_from(frame).unwrap_err().0.contains("more than 4096 requests"));
}
