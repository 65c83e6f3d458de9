//! Stateless decoders. Whatever one accepts must survive a round trip.

use prost::Message;
use vatwork_abi::{
    LocalName, NameKind, Value,
    codec::{decode_arguments, decode_value, encode_value},
    limits::MAX_NESTING_DEPTH,
    services::SpawnArguments,
};
use vatwork_api::{
    ClientFrame, ClientRequest, ServerFrame,
    json::{JsonBody, TranscodeError, parse_json},
    proto,
};
use vatwork_types::{
    Epoch, SessionId, ShardId, TraceId,
    control::ControlRequest,
    request::RequestBody,
    session::{Command, CommandId, SessionOperation},
    state::{Write, WriteSet},
};

const NAME: LocalName = LocalName { kind: NameKind::Object, epoch: 1, counter: 2 };

fn render_json<N: std::fmt::Display>(value: &Value<N>) -> Option<String> {
    Some(serde_json::to_string(&JsonBody::from_value(value).ok()?).unwrap())
}

fn check_rendered_json(json: String) {
    match parse_json(json.as_bytes()) {
        Ok(value) => assert_eq!(render_json(&value), Some(json)),
        // A result is rendered as it is, even if one of its maps repeats a key.
        Err(TranscodeError::DuplicateKey { .. }) => {}
        Err(error) => panic!("json={json}: {error}"),
    }
}

pub fn transcode_json(input: &[u8]) {
    if let Ok(value) = parse_json(input) {
        check_rendered_json(render_json(&value).expect("a parsed document can be rendered"));
    }
}

pub fn create_json_documents() -> Vec<Vec<u8>> {
    vec![
        br#"{"a": [1, -2.5e3, true, null, "\u00e9"], "$$b": {"$ref": "object:1.2"}}"#.into(),
        br#"[{"$bytes": "AQID"}, {"$float": "NaN"}, {"$map": [[1, "a"]]}]"#.into(),
        b"[340282366920938463463374607431768211455, -18446744073709551617]".into(),
    ]
}

pub fn transcode_cbor(input: &[u8]) {
    let value = Value { body: input.to_vec(), slots: vec![NAME] };
    if let Ok(arguments) = decode_value::<SpawnArguments>(&value) {
        assert_eq!(decode_value(&encode_value(&arguments).unwrap()).ok(), Some(arguments));
    }
    if let Ok(document) = decode_value::<serde_json::Value>(&value) {
        assert_eq!(decode_value(&encode_value(&document).unwrap()).ok(), Some(document));
    }
    if let Ok(document) = decode_arguments::<serde_json::Value>(&value) {
        assert!(decode_value::<()>(&value).is_ok() || decode_value(&value).ok() == Some(document));
    }
    // Only parsing enforces the nesting limit.
    let is_shallow = |json: &String| json.matches(['[', '{']).count() <= MAX_NESTING_DEPTH;
    render_json(&value).filter(is_shallow).into_iter().for_each(check_rendered_json);
}

pub fn create_cbor_bodies() -> Vec<Vec<u8>> {
    let spawn = crate::kernels::encode_spawn(vatwork_types::hash_module(b""), 1);
    let values = create_json_documents().into_iter().map(|json| parse_json(&json).unwrap().body);
    values.chain([spawn.body]).collect()
}

pub fn decode_client_frame(input: &[u8]) {
    if let Ok(Ok(frame)) = proto::ClientFrame::decode(input).map(ClientFrame::try_from) {
        assert_eq!(proto::ClientFrame::from(frame.clone()).try_into().ok(), Some(frame));
    }
    if let Ok(Ok(frame)) = proto::ServerFrame::decode(input).map(ServerFrame::try_from) {
        assert_eq!(proto::ServerFrame::from(frame.clone()).try_into().ok(), Some(frame));
    }
}

pub fn create_client_frames() -> Vec<Vec<u8>> {
    let session = SessionId { shard: ShardId(1), epoch: Epoch(1), counter: 1 };
    let command =
        Command::Send { target: NAME, method: "get".into(), arguments: Value::from_slot(NAME) };
    let operation =
        SessionOperation::Submit { id: CommandId::Sequence(1), trace: TraceId(1), command };
    let control = RequestBody::Control(ControlRequest::ListNames { after: None, limit: 5 });
    let requests = vec![
        (1, ClientRequest::from_operation(session, operation)),
        (2, ClientRequest::Routed(control)),
    ];
    vec![proto::ClientFrame::from(ClientFrame { requests }).encode_to_vec()]
}

fn list_writes(encoded: &[u8]) -> Option<Vec<Write<'_>>> {
    let mut writes = Vec::new();
    WriteSet::visit_writes(encoded, |write| writes.push(write)).ok().map(|()| writes)
}

fn encode_writes(writes: &[Write<'_>]) -> Vec<u8> {
    let mut write_set = WriteSet::default();
    writes.iter().for_each(|&write| write_set.push(write));
    write_set.into_bytes().into()
}

pub fn decode_write_set(input: &[u8]) {
    if let Some(writes) = list_writes(input) {
        assert_eq!(list_writes(&encode_writes(&writes)), Some(writes));
    }
}

pub fn create_write_sets() -> Vec<Vec<u8>> {
    let (key, value) = (b"key", b"value");
    vec![encode_writes(&[
        Write::Put { key, value },
        Write::Delete { key },
        Write::DeleteRange { start: key, end: value },
    ])]
}
