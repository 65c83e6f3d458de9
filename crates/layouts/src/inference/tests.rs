#![allow(dead_code)]

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use proptest::prelude::{ProptestConfig, proptest};
use vatwork_abi::{FieldSpec, Manifest, layout::Type};
use vatwork_sdk::prelude::*;
use vatwork_types::hash_module;

use crate::{
    Budget, TooComplex,
    comparison::{UnknownFieldPolicy, Usage, compare_types},
    description::ModuleDescription,
    test_support::*,
};

/// Asserts that nothing breaks between the declared and the inferred layout of `T`, both as a record
/// and as a part of one.
#[track_caller]
fn assert_inferred<T: Data>() {
    for manifest in [create_state_manifest::<T>(), create_state_manifest::<Option<T>>()] {
        let modules = [manifest.clone(), remove_layouts(manifest)].map(describe_module);
        let (usage, budget) = (Usage::Record(UnknownFieldPolicy::RefuseInStep), Budget::default());
        let [declared, inferred] = modules.each_ref().map(|module| {
            (&**module, module.find_reader(&get_root_owner(), 1, &budget).unwrap().unwrap().body)
        });
        for (old, new) in [(declared, inferred), (inferred, declared)] {
            let mut differences = compare_types(old, new, usage, &budget).unwrap();
            differences.retain(|difference| difference.effect.is_breaking());
            assert_eq!(differences, [], "{:?}", old.0.manifest.kinds[0].schema.fields);
        }
    }
}

#[data]
#[serde(rename_all = "snake_case")]
enum Side {
    BuySide,
    SellSide,
}

#[test]
fn standard_and_sdk_types_are_inferred() {
    assert_inferred::<(u8, (i128,), [f32; 3], (), Duration, Box<char>)>();
    assert_inferred::<BTreeMap<(u8, String), BTreeSet<Vec<Option<bool>>>>>();
    assert_inferred::<Result<Promise<u8>, (Resolver<u8>, AnyRef, Rejection, Timer, AnyValue)>>();
    assert_inferred::<(Map<u8, Vec<Map<u8, Side>>>, TransientSet<AnyRef>, Queue<(u8, u8)>)>();
}

#[test]
fn structs_and_enums_of_every_form_are_inferred() {
    #[data]
    struct Unit;
    #[data]
    struct Empty {}
    #[data]
    struct Newtype(Side);
    #[data]
    struct Pair(u8, Side);
    #[data]
    enum Shadowing {
        String,
        Vec(u8),
        Option { r#type: Unit },
        Tuple(u8, Side),
        Nothing(),
    }
    #[data]
    enum Single {
        Only,
    }
    #[data]
    struct Context {
        side: Side,
    }
    #[data]
    enum Expression {
        Leaf(Newtype),
        Sum(Vec<Expression>),
        Call { function: Box<Function> },
    }
    #[data]
    struct Function {
        body: Option<Expression>,
        outer: Option<Box<Function>>,
    }
    assert_inferred::<(Unit, Empty, Newtype, Pair, Shadowing, Single)>();
    assert_inferred::<Empty>();
    assert_inferred::<Newtype>();
    assert_inferred::<Pair>();
    assert_inferred::<Shadowing>();
    assert_inferred::<Side>();
    assert_inferred::<Context>();
    assert_inferred::<Expression>();
    assert_inferred::<Function>();
}

#[test]
fn serde_options_are_inferred() {
    #[data]
    #[serde(rename_all = "camelCase")]
    struct Order {
        limit_price: u64,
        #[serde(rename = "ID")]
        order_id: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        client_note: Option<String>,
        #[serde(with = "serde_bytes")]
        raw_message: Vec<u8>,
        #[serde(skip)]
        cache: usize,
        order_side: Side,
    }
    #[data]
    #[serde(transparent)]
    struct Transparent {
        inner: u8,
    }
    #[data]
    #[serde(tag = "type", rename_all = "kebab-case", rename_all_fields = "UPPERCASE")]
    enum Internal {
        #[serde(rename_all = "PascalCase")]
        LimitOrder {
            limit_price: u64,
        },
        MarketOrder {
            order_size: u64,
        },
        Wrapped(Order),
        Cancel,
    }
    #[data]
    #[serde(tag = "t", content = "c")]
    enum Adjacent {
        Wide(u128),
        #[serde(rename = "1m")]
        Minute,
    }
    #[data(key)]
    #[serde(rename_all = "lowercase")]
    enum Currency {
        Usd,
        #[serde(rename = "EUR")]
        Eur,
    }
    #[data(key)]
    #[serde(rename_all = "camelCase")]
    struct Market {
        base_currency: Currency,
        venue_id: u8,
    }
    assert_inferred::<Order>();
    assert_inferred::<Transparent>();
    assert_inferred::<Internal>();
    assert_inferred::<Adjacent>();
    assert_inferred::<Map<Market, Order>>();
}

#[test]
fn flattened_struct_is_inferred_as_its_fields() {
    #[data]
    struct Inlined {
        id: u8,
        price: u64,
    }
    let mut flattened = remove_layouts(create_state_manifest::<Inlined>());
    let field = &mut flattened.kinds[0].schema.fields[1];
    (field.name, field.type_name) = ("terms".into(), "{price: u64} #[flatten]".into());
    let [old, new] = [flattened, create_state_manifest::<Inlined>()].map(describe_module);
    let differences =
        crate::records::compare_records(&get_root_owner(), &old, &new, &Budget::default());
    assert_eq!(differences, Ok(Some(Vec::new())));
}

fn create_text_manifest(name: &str, texts: &[String]) -> Manifest {
    let mut manifest = remove_layouts(create_state_manifest::<u8>());
    let fields = texts.iter().map(|text| FieldSpec {
        name: name.into(),
        type_name: text.clone(),
        is_optional: false,
    });
    manifest.kinds[0].schema.fields = fields.collect();
    manifest
}

fn infer_from_texts(name: &str, texts: &[String]) {
    let layouts = super::infer_layouts(&create_text_manifest(name, texts));
    let mut parts = layouts.types.iter().flat_map(|candidate| candidate.list_parts());
    assert!(parts.all(|part| (part.0 as usize) < layouts.types.len()));
}

#[test]
fn deeply_nested_text_does_not_overflow_the_stack() {
    for opening in ["Vec<", "(", "{a: ", "A(", "["] {
        infer_from_texts("field", &[opening.repeat(200_000)]);
    }
}

#[test]
fn text_with_unbalanced_brackets_is_not_scanned_once_for_each_part() {
    let text = format!("({})", "(u8 #[((]), ".repeat(2_000));
    let layouts = super::infer_layouts(&create_text_manifest("field", std::slice::from_ref(&text)));
    assert!(layouts.types.contains(&Type::Scalar(text)));
}

#[test]
fn text_whose_layout_is_too_large_to_store_is_refused() {
    let text = format!("{}{}{}", "Vec<".repeat(60), "A".repeat(200_000), " #[a]>".repeat(60));
    let manifest = Arc::new(create_text_manifest("field", &[text]));
    let description = ModuleDescription::new(hash_module(&[]), manifest, None, &Budget::default());
    assert_eq!(description.err(), Some(TooComplex));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 4096, ..ProptestConfig::default() })]

    #[test]
    fn any_text_yields_valid_layouts(
        name in r"a|\(value\)",
        texts in proptest::collection::vec(
            r#"(variant)?(u8|Map<|Vec<|A|é|\^0|, | \| |: |; |[<>(){}\[\]]| #\[| #\[flatten\]| #\[rename_all="camelCase"\]| #\[with="serde_bytes"\]){0,10}"#,
            1..4,
        ),
    ) {
        infer_from_texts(&name, &texts);
    }
}
