//! Arguments are decoded without losing input. Stored values and results are not checked.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
};

use cbor4ii::core::Value as Item;
use proptest::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_bytes::ByteBuf;
use vatwork_abi::{
    LocalName, NameKind, Value,
    codec::{NoArguments, Slot, decode_arguments, decode_value, encode_value},
};

/// Builds an item from JSON-like syntax. A map may repeat a key, and its keys have any type.
macro_rules! item {
    (null) => { Item::Null };
    ([$($element:tt),*]) => { Item::Array(vec![$(item!($element)),*]) };
    ({$($key:tt: $value:tt),*}) => { Item::Map(vec![$((item!($key), item!($value))),*]) };
    ($scalar:expr) => { convert_to_item(&$scalar) };
}

fn convert_to_item(value: &impl Serialize) -> Item {
    decode_value(&encode_value(value).unwrap()).unwrap()
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Arguments<T> {
    input: T,
}

/// Slots 0 and 2 hold the same name.
fn create_arguments(input: Item) -> Value {
    let slots = [7, 8, 7].map(|counter| LocalName { kind: NameKind::Object, epoch: 1, counter });
    Value { body: encode_value(&Arguments { input }).unwrap().body, slots: slots.into() }
}

#[track_caller]
fn assert_accepted<T: Serialize + DeserializeOwned + PartialEq + Debug>(input: Item) {
    let arguments = create_arguments(input);
    assert_eq!(decode_arguments::<Arguments<T>>(&arguments), Ok(decode_value(&arguments).unwrap()));
}

/// Also checks that the input is accepted as a stored value or a result.
#[track_caller]
fn assert_refused<T: Serialize + DeserializeOwned + Debug>(input: Item, expected: &str) {
    let arguments = create_arguments(input);
    assert_eq!(decode_arguments::<Arguments<T>>(&arguments).unwrap_err().to_string(), expected);
    decode_value::<Arguments<T>>(&arguments).unwrap();
}

#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Order {
    quantity: u64,
    limit_price: Option<u64>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Instruction {
    Place(Order),
    Cancel { id: u64, reason: Option<String> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged {
    Place {
        #[serde(alias = "qty")]
        quantity: u64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        legs: Vec<Order>,
        #[serde(default)]
        venues: BTreeSet<String>,
        #[serde(default)]
        fees: BTreeMap<String, f32>,
    },
    Halt,
}

#[test]
fn unknown_field_is_refused_with_its_path() {
    let expected = "unknown field `input.limit_prise`, expected `quantity` or `limit_price`";
    assert_refused::<Order>(item!({"quantity": 10, "limit_prise": 99}), expected);
    assert_refused::<Option<Box<Order>>>(item!({"quantity": 10, "limit_prise": 99}), expected);
    assert_refused::<BTreeMap<String, Vec<(u8, Instruction)>>>(
        item!({"a": [[1, {"Place": {"quantity": 1, "x": false}}]]}),
        "unknown field `input.a[0][1].Place.x`, expected `quantity` or `limit_price`",
    );
    assert_refused::<Instruction>(
        item!({"Cancel": {"id": 1, "raeson": "late"}}),
        "unknown field `input.Cancel.raeson`",
    );
    assert_refused::<BTreeMap<Order, u8>>(
        item!({{"quantity": 1, "x": []}: 5}),
        "unknown field `input.x`, expected `quantity` or `limit_price`",
    );
}

#[test]
fn unknown_field_whose_value_is_null_is_ignored() {
    assert_accepted::<Order>(item!({"quantity": 10, "expiry": null}));
    assert_accepted::<Tagged>(item!({"type": "Place", "quantity": 1, "expiry": null}));
    for arguments in [item!(null), item!({}), item!({"expiry": null})] {
        decode_arguments::<NoArguments>(&encode_value(&arguments).unwrap()).unwrap();
    }
    let error = decode_arguments::<NoArguments>(&encode_value(&item!({"a": 0})).unwrap());
    assert_eq!(error.unwrap_err().to_string(), "unknown field `a`");
}

#[test]
fn duplicate_field_is_refused() {
    let arguments = create_arguments(item!({"quantity": 1, "quantity": 2}));
    let error = decode_arguments::<Arguments<Order>>(&arguments).unwrap_err();
    assert_eq!(error.to_string(), "input: duplicate field `quantity`");
}

#[test]
fn duplicate_map_key_is_refused_in_any_spelling() {
    type Balances = BTreeMap<i128, u8>;
    let expected = "input.a: duplicate map key";
    assert_refused::<BTreeMap<String, u8>>(item!({"a": 1, "b": 2, "a": 1}), expected);
    assert_refused::<Balances>(item!({7: 1, "7": 2}), "input.7: duplicate map key");
    assert_refused::<Balances>(item!({"-7": 1, (-7): 2}), "input.-7: duplicate map key");
    for key in [item!({"7": 1, "07": 2}), item!({"7": 1, "+7": 2}), item!({"0": 1, "-0": 2})] {
        assert_refused::<Balances>(key, "input: invalid type: string, expected i128");
    }
    let wide_keys = item!({"18446744073709551616": 1, (1_u128 << 64): 2});
    assert_refused::<Balances>(wide_keys, "input: duplicate map key");
    assert_accepted::<Balances>(item!({"18446744073709551616": 1, (1_u128 << 65): 2, (-1): 3}));
    assert_accepted::<BTreeMap<String, u8>>(item!({"7": 1, "07": 2, "+7": 3, "10": 4}));

    let body = b"\xa1\x65input\xbf\x07\x01\x19\x00\x07\x02\xff".to_vec();
    let error = decode_arguments::<Arguments<Balances>>(&Value { body, slots: Vec::new() });
    assert_eq!(error.unwrap_err().to_string(), "input.7: duplicate map key");
}

#[test]
fn duplicate_set_element_is_refused() {
    assert_refused::<BTreeSet<u8>>(item!([3, 1, 3]), "input[2]: duplicate set element");
    assert_refused::<BTreeSet<Slot>>(
        item!([{null: 0}, {null: 1}, {null: 2}]),
        "input[2]: duplicate set element",
    );
    assert_accepted::<BTreeSet<Slot>>(item!([{null: 1}, {null: 0}]));
    assert_accepted::<Vec<u8>>(item!([3, 3]));
    assert_accepted::<Vec<BTreeSet<u8>>>(item!([[3, 1], [3, 1]]));
}

#[test]
fn keys_that_only_their_type_finds_equal_are_refused() {
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Currency {
        #[serde(alias = "Rmb")]
        Cny,
        Usd,
    }
    #[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
    struct OrderedById(u8, String);
    impl Ord for OrderedById {
        fn cmp(&self, other: &Self) -> Ordering {
            self.0.cmp(&other.0)
        }
    }
    impl PartialOrd for OrderedById {
        fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
            Some(self.cmp(other))
        }
    }
    let (key_error, element_error) = ("input: duplicate map key", "input: duplicate set element");
    assert_refused::<BTreeMap<Order, u8>>(
        item!({{"quantity": 1}: 1, {"limit_price": null, "quantity": 1}: 2}),
        key_error,
    );
    assert_refused::<BTreeMap<Currency, u8>>(item!({"Rmb": 1, "Cny": 2}), key_error);
    assert_refused::<BTreeSet<OrderedById>>(item!([[1, "a"], [1, "b"]]), element_error);
    assert_refused::<BTreeSet<BTreeSet<u8>>>(item!([[1, 2], [2, 1]]), element_error);
    assert_refused::<BTreeSet<(Slot,)>>(item!([[{null: 0}], [{null: 2}]]), element_error);

    assert_accepted::<BTreeMap<Order, u8>>(item!({{"quantity": 2}: 1, {"quantity": 1}: 2}));
    assert_accepted::<BTreeMap<Currency, u8>>(item!({"Usd": 1, "Rmb": 2}));
    assert_accepted::<BTreeSet<BTreeSet<u8>>>(item!([[3, 2], [1]]));
}

#[test]
fn input_that_serde_buffers_is_checked_too() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Limit { quantity: u64, price: u64 },
        Market { quantity: u64 },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened {
        id: u64,
        #[serde(flatten)]
        order: Order,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type", content = "value")]
    enum Adjacent {
        Place(Order),
    }
    let expected = "unknown field `input.prise`";
    assert_refused::<Untagged>(item!({"quantity": 1, "prise": 2}), expected);
    assert_refused::<Flattened>(item!({"id": 1, "quantity": 1, "prise": 2}), expected);
    assert_refused::<Tagged>(item!({"type": "Halt", "prise": 0}), expected);
    assert_refused::<Adjacent>(
        item!({"value": {"quantity": 1, "prise": 2}, "type": "Place"}),
        "unknown field `input.value.prise`, expected `quantity` or `limit_price`",
    );
    let cases = [
        (item!({"type": "Place", "qty": 1, "prise": 2}), expected),
        (
            item!({"type": "Place", "qty": 1, "legs": [{"quantity": 1}, {"quantity": 1, "qty": 2}]}),
            "unknown field `input.legs[1].qty`",
        ),
        (
            item!({"type": "Place", "qty": 1, "venues": ["a", "a"]}),
            "input.venues[1]: duplicate set element",
        ),
        (
            item!({"type": "Place", "qty": 1, "fees": {"a": 1, "a": 2}}),
            "input.fees.a: duplicate map key",
        ),
        (
            item!({"type": "Place", "qty": 1, "fees": {"a": 1e39}}),
            "input.fees.a: f32 cannot represent the number",
        ),
    ];
    for (input, expected) in cases {
        assert_refused::<Tagged>(input, expected);
    }

    assert_accepted::<Flattened>(item!({"quantity": 1, "id": 1}));
    assert_accepted::<Untagged>(item!({"price": 2, "quantity": 1}));
    assert_accepted::<Vec<Tagged>>(item!([
        {"qty": 0, "legs": [], "venues": ["b", "a"], "fees": {"b": 0.1, "a": 2}, "type": "Place"},
        {"type": "Place", "qty": 5}
    ]));
}

#[test]
fn number_that_a_float_cannot_hold_is_refused() {
    let expected = "input: f32 cannot represent the number";
    for number in [item!(16_777_217), item!(-16_777_217), item!(1e39), item!(-1e-46)] {
        assert_refused::<f32>(number, expected);
    }
    let expected = "input: f64 cannot represent the number";
    assert_refused::<f64>(item!((1_u64 << 53) + 1), expected);
    assert_refused::<f64>(item!(u64::MAX), expected);
    for number in [item!(0), item!(0.1), item!(1 << 24), item!(i64::MIN), item!(f64::INFINITY)] {
        assert_accepted::<f32>(number.clone());
        assert_accepted::<f64>(number);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn nested_sets_are_refused_exactly_if_one_has_a_duplicate(
        sets in prop::collection::vec(prop::collection::vec(0..4_u8, 0..3), 0..4),
    ) {
        let decoded: BTreeSet<BTreeSet<_>> = sets.iter().map(|set| set.iter().collect()).collect();
        let is_lossless = decoded.len() == sets.len()
            && decoded.iter().flatten().count() == sets.iter().flatten().count();
        let result = decode_arguments::<Arguments<BTreeSet<BTreeSet<u8>>>>(&create_arguments(item!(sets)));
        prop_assert_eq!(result.is_ok(), is_lossless);
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Buffered<T> {
    Only { value: T },
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Leg {
    #[serde(alias = "Old")]
    New(ByteBuf),
    Amount(u8),
}

#[test]
fn value_inside_a_tagged_enum_must_have_its_own_type() {
    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Signed {
        #[serde(alias = "sig")]
        signature: ByteBuf,
        #[serde(alias = "venue")]
        trading_venue: String,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        notes: Vec<u8>,
    }
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Currency {
        #[serde(alias = "Rmb")]
        Cny,
    }
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Payload {
        Binary { value: ByteBuf },
        Text { value: String },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Side {
        Buy,
        Sell(u8),
    }
    #[track_caller]
    fn check_values<T: Serialize + DeserializeOwned + PartialEq + Debug>(
        valid: Item,
        mistyped: &[Item],
    ) {
        let wrap_value =
            |value| Item::Map(vec![(item!("type"), item!("Only")), (item!("value"), value)]);
        assert_accepted::<Buffered<T>>(wrap_value(valid));
        for value in mistyped {
            let arguments = create_arguments(wrap_value(value.clone()));
            let error = decode_arguments::<Arguments<Buffered<T>>>(&arguments).unwrap_err();
            assert!(error.to_string().contains("invalid type"), "{value:?}: {error}");
        }
    }
    let bytes = Item::Bytes(b"ab".to_vec());
    check_values::<Buffered<u8>>(
        item!({"type": "Only", "value": 1}),
        &[item!({"type": 0, "value": 1}), item!({"type": "Only", 0: 1})],
    );
    check_values::<ByteBuf>(bytes.clone(), &[item!("ab"), item!([1, 2])]);
    check_values::<String>(item!("ab"), &[bytes]);
    check_values::<Side>(item!({"Buy": null}), &[item!({0: null}), item!({1: 5})]);
    check_values::<BTreeMap<u8, u8>>(item!({2: 1, 1: 1}), &[]);

    let [low, high] = [b"ab", b"cd"].map(|bytes| ByteBuf::from(bytes.to_vec()));
    let [index, name] = [item!({"type": 0, "value": 1}), item!({"value": 2, "type": "Only"})];
    check_values::<Signed>(
        item!({"notes": [], "sig": low, "venue": ""}),
        &[item!({"sig": "ab"}), item!({"notes": [], "sig": [1]})],
    );
    check_values::<Vec<Signed>>(
        item!([{"notes": [], "venue": ""}, {"venue": "a"}]),
        &[item!([{"sig": low}, {"sig": "ab"}])],
    );
    check_values::<Leg>(item!({"Old": low}), &[item!({"Old": "ab"})]);
    check_values::<BTreeMap<Currency, ByteBuf>>(item!({"Rmb": low}), &[item!({"Rmb": "ab"})]);
    check_values::<BTreeSet<ByteBuf>>(
        item!([high, low]),
        &[item!(["ab"]), item!([high, "ab"]), item!(["12", high])],
    );
    check_values::<BTreeSet<Buffered<u8>>>(
        item!([name, {"type": "Only", "value": 1}]),
        &[item!([index]), item!([name, index])],
    );
    check_values::<BTreeMap<ByteBuf, Option<u8>>>(
        item!({high: 1, low: null}),
        &[item!({"ab": 1}), item!({"ab": null}), item!({"12": 1}), item!({[1, 2]: 1})],
    );
    check_values::<BTreeMap<Buffered<u8>, ByteBuf>>(
        item!({name: low}),
        &[item!({index: low}), item!({name: "ab"})],
    );
    // In sorted order, each of these meets a value of another type.
    check_values::<BTreeSet<Payload>>(
        item!([{"type": "Text", "value": "a"}, {"type": "Binary", "value": low}]),
        &[item!([
            {"type": "Text", "value": "a"},
            {"type": "Binary", "value": "ab"},
            {"type": "Binary", "value": high}
        ])],
    );
}

// known issue: Lost data and wrong answers
// trigger: Inside an enum with `#[serde(tag)]`, an argument has a set or map keys of several variants, out of order,
//   and one holds a mistyped value
// effect: It [can be converted](journal/bugs/tagged-argument-accepts-wrong-type.md) instead of refused, as text to bytes.
// avoid: Use a `Vec` there, or an enum without `tag`.
#[test]
#[should_panic(expected = "the mistyped element is accepted")]
fn expected_failure_of_mistyped_element_in_an_unsorted_set_of_variants() {
    let input = item!({"type": "Only", "value": [{"Amount": 1}, {"New": "ab"}]});
    let result = decode_arguments::<Arguments<Buffered<BTreeSet<Leg>>>>(&create_arguments(input));
    assert!(result.is_err(), "the mistyped element is accepted");
}

#[test]
fn tagged_enum_is_read_from_a_map_in_any_order_and_not_from_an_array() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Instruction {
        Buy { order: Arguments<u8> },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type", content = "data")]
    enum Payment {
        Cash(u128),
    }
    for input in [item!(["Buy", {"input": 1, "limt": 5}]), item!({"type": "Buy", "order": [1]})] {
        let error = decode_arguments::<Arguments<Instruction>>(&create_arguments(input));
        assert!(error.unwrap_err().to_string().contains("expected a map"));
    }
    let definite = create_arguments(item!([{"data": 5, "type": "Cash"}, 7]));
    let indefinite = b"\xa1\x65input\x82\xbf\x64data\x05\x64type\x64Cash\xff\x07".to_vec();
    for arguments in [definite, Value { body: indefinite, slots: Vec::new() }] {
        assert_eq!(decode_arguments(&arguments), Ok(Arguments { input: (Payment::Cash(5), 7_u8) }));
    }
}
