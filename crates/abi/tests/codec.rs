//! The body codec: round trips, agreement with the library's value type, limits and errors.

use std::{
    collections::{BTreeMap, HashSet},
    fmt::Debug,
};

use cbor4ii::core::{Value as Item, enc::Encode, utils::BufWriter};
use proptest::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned, de::IgnoredAny};
use vatwork_abi::{
    LocalName, NameKind, Value,
    codec::{Slot, decode_value, encode_message, encode_value},
    limits::MAX_NESTING_DEPTH,
};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Shape {
    Unit,
    Newtype(u8),
    Tuple(u8, String),
    Struct { amount: u64 },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Trade {
    legs: Vec<Shape>,
}

fn assert_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(original: T) {
    assert_eq!(decode_value::<T>(&encode_value(&original).unwrap()).unwrap(), original);
}

fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    let value = Value { body: body.to_vec(), slots: Vec::new() };
    decode_value(&value).map_err(|error| error.to_string())
}

fn create_slot(counter: u64) -> Slot {
    Slot(LocalName { kind: NameKind::Object, epoch: 1, counter })
}

fn generate_item() -> impl Strategy<Value = Item> {
    let scalar = prop_oneof![
        Just(Item::Null),
        any::<bool>().prop_map(Item::Bool),
        (any::<i128>(), 0..128).prop_map(|(bits, shift)| Item::Integer(bits >> shift)),
        any::<f64>().prop_map(Item::Float),
        any::<Vec<u8>>().prop_map(Item::Bytes),
        any::<String>().prop_map(Item::Text),
    ];
    scalar.prop_recursive(4, 64, 30, |item| {
        prop_oneof![
            prop::collection::vec(item.clone(), 0..30).prop_map(Item::Array),
            prop::collection::vec((item.clone(), item), 0..4).prop_map(Item::Map),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn encoding_matches_the_librarys_value_type(item in generate_item()) {
        let mut expected = BufWriter::new(Vec::new());
        item.encode(&mut expected).unwrap();
        prop_assert_eq!(encode_value(&item).unwrap().body, expected.buffer());
        assert_round_trip(item);
    }

    #[test]
    fn every_proper_prefix_is_refused(item in generate_item(), index in any::<prop::sample::Index>()) {
        let body = encode_value(&item).unwrap().body;
        prop_assert!(decode_body::<IgnoredAny>(&body[..index.index(body.len())]).is_err());
    }

    #[test]
    fn accepted_random_bytes_are_valid_cbor(body in prop::collection::vec(any::<u8>(), 0..6)) {
        if decode_body::<IgnoredAny>(&body).is_ok() {
            prop_assert!(cbor4ii::serde::from_slice::<IgnoredAny>(&body).is_ok());
        }
    }
}

#[test]
fn integers_round_trip_at_every_width_boundary() {
    for shift in 0..128 {
        assert_round_trip([1_u128 << shift, u128::MAX >> shift]);
        assert_round_trip([i128::MIN >> shift, i128::MAX >> shift, -(i128::MAX >> shift)]);
    }
    assert_round_trip((i64::MIN, u64::MAX, i8::MIN, u8::MAX, i128::from(i64::MIN) - 1));
}

#[test]
fn out_of_range_integers_are_refused() {
    let expected = "invalid value: integer 256, expected u8";
    assert_eq!(decode_body::<u8>(&[0x19, 1, 0]).unwrap_err(), expected);
    assert!(decode_body::<u64>(&[0x20]).is_err());
    assert!(decode_value::<u64>(&encode_value(&(1_u128 << 64)).unwrap()).is_err());
    assert!(decode_value::<i128>(&encode_value(&u128::MAX).unwrap()).is_err());
    for bignum in [[&[0xc2, 0x51][..], &[1; 17]].concat(), [&[0xc3, 0x50][..], &[255; 16]].concat()]
    {
        assert_eq!(decode_body::<i128>(&bignum).unwrap_err(), "integer does not fit in 128 bits");
    }
}

#[test]
fn enums_round_trip_in_every_representation() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Transfer {
            target: Slot,
            #[serde(flatten)]
            extra: BTreeMap<String, u8>,
        },
    }
    let tuple = Shape::Tuple(2, "é".into());
    assert_round_trip([Shape::Unit, Shape::Newtype(1), tuple, Shape::Struct { amount: 3 }]);
    assert_round_trip(Tagged::Transfer { target: create_slot(1), extra: [("a".into(), 1)].into() });
}

#[test]
fn payload_of_a_unit_variant_is_not_read_as_the_next_element() {
    assert!(decode_body::<(Shape, u8)>(b"\x82\xa1\x64Unit\x07\x01").is_err());
}

#[test]
fn values_transcoded_from_json_decode() {
    assert_eq!(encode_value(&()).unwrap(), Value::null());
    assert_eq!(decode_body(&[2]), Ok(2.0));
    assert_eq!(decode_body(b"\xbf\x62-7\x9f\x01\xff\xff"), Ok(BTreeMap::from([(-7, (1,))])));
    assert!(decode_body::<BTreeMap<u8, u8>>(b"\xa1\x617\x617").is_err());
}

#[test]
fn option_that_would_decode_differently_is_refused() {
    assert!(encode_value(&Some(None::<u8>)).is_err());
    assert_round_trip([Some(Some(1)), None]);
}

#[test]
fn nesting_limit_is_the_same_for_encoding_and_decoding() {
    let nest = |depth| (0..depth).fold(Item::Null, |item, _| Item::Array(vec![item]));
    assert_round_trip(nest(MAX_NESTING_DEPTH));
    let expected = "nesting exceeds max_depth=64";
    assert_eq!(encode_value(&nest(MAX_NESTING_DEPTH + 1)).unwrap_err().to_string(), expected);
    for depth in [MAX_NESTING_DEPTH + 1, 1 << 20] {
        let body = [vec![0x81; depth], vec![0]].concat();
        assert!(decode_body::<IgnoredAny>(&body).unwrap_err().ends_with(expected));
    }
}

#[test]
fn errors_name_the_field_and_the_cause() {
    let cases: [(&[u8], &str); 6] = [
        (
            b"\xa1\x64legs\x82\x64Unit\xa1\x66Struct\xa1\x66amount\x61x",
            "legs[1].Struct.amount: invalid type: string, expected u64",
        ),
        (b"\xa0", "missing field `legs`"),
        (b"\xa1\x63leg\x80", "unknown field `leg`, expected `legs`"),
        (b"\xa1\x64legs\x80\x00", "the body has trailing_bytes=1"),
        (
            b"\xa1\x64legs\x9b\xff\xff\xff\xff\xff\xff\xff\xff",
            "legs[0]: the CBOR body is truncated",
        ),
        (b"\xc0", "unsupported CBOR item with initial_byte=192"),
    ];
    for (body, expected) in cases {
        assert_eq!(decode_body::<Trade>(body).unwrap_err(), expected);
    }
}

#[test]
fn slots_are_collected_and_checked() {
    assert_eq!(encode_value(&create_slot(7)).unwrap(), Value::from_slot(create_slot(7).0));
    assert_round_trip((create_slot(1), vec![create_slot(2)], Some(create_slot(1))));
    assert_eq!(decode_body::<Slot>(&[0xa1, 0xf6, 0]).unwrap_err(), "slot_index=0 is out of range");
    let expected = "invalid type: integer 5, expected a reference";
    assert_eq!(decode_body::<Slot>(&[5]).unwrap_err(), expected);
}

#[test]
fn equal_hash_sets_have_equal_encodings() {
    let create_slot = |counter: u64| Slot(format!("object:1.{counter}").parse().unwrap());
    let create_sets = || {
        let slots: HashSet<_> = (1..50).map(create_slot).collect();
        (HashSet::<u64>::from_iter(0..50), slots)
    };
    assert_eq!(encode_value(&create_sets()).unwrap(), encode_value(&create_sets()).unwrap());
    assert_round_trip(create_sets());
}

#[test]
fn map_with_the_encoding_of_a_reference_is_not_sent() {
    let slot = Slot(LocalName { kind: NameKind::Object, epoch: 1, counter: 1 });
    let ambiguous = BTreeMap::from([(None::<u8>, 0_u64)]);
    let error = encode_message(&(slot, [&ambiguous])).unwrap_err();
    assert!(error.to_string().contains("would be read as a reference"), "{error}");

    assert_eq!(encode_message(&ambiguous), encode_value(&ambiguous));
    for distinct in [vec![(None, 1_u64)], vec![(None, 0), (Some(1_u8), 0)]] {
        let value = (slot, BTreeMap::from_iter(distinct));
        assert_eq!(encode_message(&value), encode_value(&value));
    }
}
