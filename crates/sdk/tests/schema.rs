//! A type's description changes exactly when its encoding can.

use vatwork_sdk::{SchemaCollector, prelude::*};

fn describe_type<T: Data>() -> String {
    T::describe_type(&mut SchemaCollector::default())
}

/// Each field as `name: type`, with `?` after an optional name.
fn describe_fields<T: Data>() -> Vec<String> {
    let fields = T::describe_fields(&mut SchemaCollector::default()).into_iter().map(|field| {
        format!("{}{}: {}", field.name, if field.is_optional { "?" } else { "" }, field.type_name)
    });
    fields.collect()
}

#[data]
enum Tree<T: Data> {
    Leaf,
    Node { value: T, children: Vec<Tree<T>> },
}

#[test]
fn nested_types_are_described_by_structure() {
    assert_eq!(describe_type::<Tree<u8>>(), "Leaf | Node{value: u8, children: Vec<^0>}");
    assert_ne!(describe_type::<Tree<Tree<u8>>>(), describe_type::<Tree<Tree<i8>>>());
}

#[test]
fn serde_options_and_conditional_fields_are_reflected() {
    #[data]
    struct Account {
        #[serde(rename = "id")]
        number: u32,
        r#type: Option<String>,
        #[serde(default)]
        limit: u64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        extra: Vec<u8>,
        #[cfg(false)]
        absent: u8,
    }
    let expected = [
        "id: u32",
        "type?: Option<String>",
        "limit?: u64",
        r#"extra?: Vec<u8> #[skip_serializing_if="Vec::is_empty"]"#,
    ];
    assert_eq!(describe_fields::<Account>(), expected);
}

#[test]
fn collection_values_are_described_by_name_because_they_have_their_own_versions() {
    #[data]
    struct Directory {
        children: Map<String, Vec<Directory>>,
        trees: TransientQueue<Tree<u8>>,
    }
    let expected = ["children: Map<String, Vec<Directory>>", "trees: TransientQueue<Tree<u8>>"];
    assert_eq!(describe_fields::<Directory>(), expected);
}

#[test]
#[should_panic(expected = "two different types named Entry")]
fn two_stored_types_cannot_share_a_name() {
    #[data]
    struct Entry(u8);
    #[data(name = "Entry")]
    struct OtherEntry(String);
    describe_type::<(Queue<Entry>, Queue<OtherEntry>)>();
}

/// Two versions of one crate also have types with equal paths.
#[test]
#[should_panic(expected = "two different types named Entry")]
fn stored_types_with_equal_paths_are_distinct() {
    let mut collector = SchemaCollector::default();
    {
        #[data]
        struct Entry(u8);
        Queue::<Entry>::describe_type(&mut collector);
    }
    #[data]
    struct Entry(String);
    Queue::<Entry>::describe_type(&mut collector);
}

#[test]
fn compatible_versions_extend_the_readable_range() {
    #[data(version = 4, compatible_since = 2, previous = u8)]
    struct Wide(u64);
    impl From<u8> for Wide {
        fn from(narrow: u8) -> Self {
            Self(narrow.into())
        }
    }
    assert_eq!((Wide::OLDEST_VERSION, Wide::COMPATIBLE_SINCE, Wide::VERSION), (1, 2, 4));
}
