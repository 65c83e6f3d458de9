//! A type's layout names what serde really writes.

use vatwork_sdk::{
    abi::{
        codec::{Item, decode_value, encode_value},
        layout::{Layouts, Type, TypeIndex},
    },
    prelude::*,
    private::{Component, LayoutCollector},
};

/// The type inside the `Named` at `index`.
fn get_body(layouts: &Layouts, index: TypeIndex) -> &Type {
    let Type::Named(named) = layouts.get_type(index) else { panic!("index={index:?} has no name") };
    layouts.get_type(named.body)
}

fn list_described_names<T: Data>() -> Vec<Item> {
    let mut collector = LayoutCollector::default();
    let index = T::describe_layout(&mut collector);
    let layouts = collector.into_layouts();
    let names = get_body(&layouts, index).list_member_names().into_iter();
    names.map(|(name, _)| Item::Text(name.clone())).collect()
}

fn convert_to_item(value: &impl Data) -> Item {
    decode_value(&encode_value(value).unwrap()).unwrap()
}

#[test]
fn every_rename_rule_yields_the_names_that_serde_writes() {
    macro_rules! check_rules {
        ($($rule:literal),+) => {$({
            #[data]
            #[derive(Default)]
            #[serde(rename_all = $rule)]
            struct Fields {
                limit_price_2: u8,
                _private: u8,
                r#type: u8,
                #[serde(rename = "Kept_name")]
                renamed: u8,
            }
            #[data]
            #[serde(rename_all = $rule)]
            enum Variants { FillOrKill, HTTP2, #[serde(rename = "Kept_name")] Renamed }

            let Item::Map(entries) = convert_to_item(&Fields::default()) else { panic!("not a map") };
            let names: Vec<_> = entries.into_iter().map(|(name, _)| name).collect();
            assert_eq!(list_described_names::<Fields>(), names);
            let variants = [Variants::FillOrKill, Variants::HTTP2, Variants::Renamed];
            assert_eq!(list_described_names::<Variants>(), variants.each_ref().map(convert_to_item));
        })+};
    }
    check_rules!("lowercase", "UPPERCASE", "PascalCase", "camelCase");
    check_rules!("snake_case", "SCREAMING_SNAKE_CASE", "kebab-case", "SCREAMING-KEBAB-CASE");
}

#[test]
#[should_panic(expected = "serde cannot read the u128 in Event")]
fn wide_integer_anywhere_in_an_internally_tagged_enum_is_refused() {
    #[data]
    struct Amount(u128);
    #[data]
    #[serde(tag = "type")]
    enum Event {
        Paid { amounts: Vec<Amount> },
    }
    list_described_names::<Event>();
}

#[test]
fn entry_types_that_share_a_name_keep_the_promise_types_that_they_share() {
    #[data]
    struct Root {
        first: Queue<(Promise<u8>, Promise<u8>)>,
        second: Queue<(Promise<u8>, Promise<String>)>,
    }
    #[object]
    impl Root {}
    let kinds = const { &[Root::KIND] };
    let component = Component { name: "test", version: "1", start: |_| Ok(()), kinds };
    let layouts = component.describe_module().layouts.unwrap();
    let promises = layouts.get_type(layouts.records.last().unwrap().value).list_parts();
    let promises: Vec<_> = promises.into_iter().map(|index| layouts.get_type(index)).collect();
    assert!(matches!(promises[..], [Type::Promise(Some(_)), Type::Promise(None)]), "{promises:?}");
}
