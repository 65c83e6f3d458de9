//! JSON transcoding, checked against the codec that components use.

use std::collections::BTreeMap;

use proptest::{
    prelude::*,
    test_runner::{Config, RngSeed},
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use vatwork_abi::{
    LocalName, NameKind, Reason, Rejection, Value,
    codec::{Slot, decode_value, encode_value},
    limits::{MAX_BODY_BYTES, MAX_NESTING_DEPTH, MAX_SLOT_COUNT},
};
use vatwork_api::json::{JsonBody, JsonRejection, TranscodeError, parse_json};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Sample {
    Unit,
    Optional(Option<bool>),
    Word(u64),
    Unsigned(u128),
    Signed(i128),
    Float(f64),
    Text(String),
    Bytes(ByteBuf),
    Reference(Slot),
    List(Vec<Sample>),
    TextMap(BTreeMap<String, Sample>),
    IntegerMap(BTreeMap<i64, Sample>),
}

fn create_name(counter: u64) -> LocalName {
    LocalName { kind: NameKind::Object, epoch: 3, counter }
}

fn generate_sample() -> impl Strategy<Value = Sample> {
    use prop::{collection, num::f64};
    let leaf = prop_oneof![
        Just(Sample::Unit),
        any::<Option<bool>>().prop_map(Sample::Optional),
        any::<u64>().prop_map(Sample::Word),
        (any::<u128>(), 0..128).prop_map(|(integer, shift)| Sample::Unsigned(integer >> shift)),
        (any::<i128>(), 0..128).prop_map(|(integer, shift)| Sample::Signed(integer >> shift)),
        (f64::NORMAL | f64::SUBNORMAL | f64::INFINITE | f64::POSITIVE | f64::NEGATIVE)
            .prop_map(Sample::Float),
        any::<String>().prop_map(Sample::Text),
        any::<Vec<u8>>().prop_map(|bytes| Sample::Bytes(bytes.into())),
        any::<u64>().prop_map(|counter| Sample::Reference(Slot(create_name(counter)))),
    ];
    leaf.prop_recursive(4, 64, 4, |inner| {
        prop_oneof![
            collection::vec(inner.clone(), 0..30).prop_map(Sample::List),
            collection::btree_map(r"\${0,3}(ref|bytes|float|map|)", inner.clone(), 0..3)
                .prop_map(Sample::TextMap),
            collection::btree_map(any::<i64>(), inner, 0..3).prop_map(Sample::IntegerMap),
        ]
    })
}

fn render_value<N: std::fmt::Display>(value: &Value<N>) -> String {
    JsonBody::from_value(value).unwrap().to_string()
}

#[track_caller]
fn assert_refused(json: &str, expected_message: &str) {
    let message = parse_json(json.as_bytes()).unwrap_err().to_string();
    assert!(message.contains(expected_message), "{message}");
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::with_cases(1000) })]

    #[test]
    fn any_value_survives_a_round_trip_through_json(sample in generate_sample()) {
        let json = render_value(&encode_value(&sample).unwrap());
        let value = parse_json(json.as_bytes()).unwrap().try_map_slots(|text| text.parse()).unwrap();
        prop_assert_eq!(decode_value::<Sample>(&value).unwrap(), sample);
    }

    #[test]
    fn arbitrary_body_is_refused_or_rendered_as_valid_json(body in any::<Vec<u8>>()) {
        if let Ok(json) = JsonBody::from_value(&Value { body, slots: vec![create_name(1)] }) {
            let result = parse_json(json.to_string().as_bytes());
            prop_assert!(matches!(result, Ok(_) | Err(TranscodeError::DuplicateKey { .. })), "{result:?}");
        }
    }
}

#[test]
fn integers_are_exact_at_every_width_boundary() {
    let (wide, negative) = (u128::from(u64::MAX), -i128::from(u64::MAX));
    let json = format!(
        "[9007199254740993,{wide},{},{},{},{},{},{}]",
        wide + 1,
        u128::MAX,
        i64::MIN,
        negative - 1,
        negative - 2,
        i128::MIN,
    );
    assert_eq!(render_value(&parse_json(json.as_bytes()).unwrap()), json);
    assert_refused("340282366920938463463374607431768211456", "exceeds 128 bits");
    assert_refused("-170141183460469231731687303715884105729", "exceeds 128 bits");
    assert_refused("1e999", "range of a 64-bit float");
    assert_refused(r#"{"$float": "1e999"}"#, "range of a 64-bit float");
}

#[test]
fn duplicate_key_is_refused_with_its_path() {
    for (json, expected) in [
        (r#"{"a": 1, "b": 2, "a": 1}"#, "duplicate key `a`"),
        (r#"{"legs": [{}, {"fees": {"x": 1, "\u0078": null}}]}"#, "duplicate key `legs[1].fees.x`"),
        (r#"{"a": {"$map": [[1, 1], [2, 2], [1, 3]]}}"#, "duplicate key `a[2]`"),
    ] {
        assert_eq!(parse_json(json.as_bytes()).unwrap_err().to_string(), expected);
    }
    parse_json(br#"{"a": {"a": 1}, "b": {"a": 1}}"#).unwrap();
}

#[test]
fn user_key_that_equals_a_marker_is_not_a_reference() {
    let json = render_value(&encode_value(&BTreeMap::from([("$ref", "object:3.1")])).unwrap());
    assert_eq!(json, r#"{"$$ref":"object:3.1"}"#);
    assert!(parse_json(json.as_bytes()).unwrap().slots.is_empty());
}

#[test]
fn malformed_document_is_refused_with_its_cause() {
    assert_refused(r#"{"amount": }"#, "line 1 column 12");
    assert_refused("{} {}", "trailing characters");
    assert_refused(r#"{"$other": 1}"#, "write $$");
    assert_refused(r#"{"$ref": "object:1.1", "more": 1}"#, "only key");
    assert_refused(r#"{"$ref": 1}"#, "$ref: expected a string");
    assert_refused(r#"{"$bytes": "*"}"#, "$bytes");
    assert_refused(r#"{"$map": [[1]]}"#, "[key, value]");
}

#[test]
fn limits_admit_the_maximum_and_refuse_one_more() {
    let nest_arrays = |depth| "[".repeat(depth) + &"]".repeat(depth);
    let list_references = |count| format!("[{}]", vec![r#"{"$ref":"x"}"#; count].join(","));
    let fill_body = |size: usize| format!("\"{}\"", "x".repeat(size - 5));
    for (parameter, limit, build_json) in [
        ("nesting_depth", MAX_NESTING_DEPTH, nest_arrays as fn(usize) -> String),
        ("slot_count", MAX_SLOT_COUNT, list_references),
        ("body_bytes", MAX_BODY_BYTES, fill_body),
    ] {
        parse_json(build_json(limit).as_bytes()).unwrap();
        assert_refused(&build_json(limit + 1), &format!("{parameter}={}", limit + 1));
    }
    assert_refused(&nest_arrays(500_000), "recursion limit");
    let deep_body = Value::<LocalName> { body: vec![0x81; MAX_BODY_BYTES], slots: Vec::new() };
    assert!(JsonBody::from_value(&deep_body).is_err());
}

#[test]
fn rejection_keeps_its_kind_apart_from_its_causes() {
    let rejection = Rejection {
        reason: Reason::Failed { error: encode_value(&u128::MAX).unwrap() },
        causes: vec![Reason::Terminated { proof: create_name(9) }],
    };
    let json = serde_json::to_string(&JsonRejection::new(&rejection)).unwrap();
    assert!(json.starts_with(r#"{"kind":"failed""#), "{json}");
    assert!(json.contains(&format!(r#""value":{},"causes":[{{"kind":"terminated""#, u128::MAX)));
}

#[test]
fn byte_order_mark_is_ignored() {
    assert_eq!(parse_json(b"\xef\xbb\xbf[1]\r\n").unwrap(), parse_json(b"[1]").unwrap());
}
