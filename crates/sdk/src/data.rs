//! The types that can be sent and stored.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use serde::{Serialize, de::DeserializeOwned};
use serde_bytes::ByteBuf;
use vatwork_abi::{
    FieldSpec, Record,
    layout::{Type, TypeIndex},
};

use crate::{
    Error, SchemaCollector,
    layout::{Layout, LayoutCollector, MemberName, NamedShape, Shape},
    record::Stored,
};

/// A type that can be an argument, a result, an error or stored state. Implement it with
/// [`#[data]`](macro@crate::data).
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be sent or stored",
    note = "if it is your own type, add #[data] to its definition",
    note = "use u32 or u64 for usize, BTreeMap or Map for HashMap, and BTreeSet or Set for HashSet"
)]
pub trait Data: Serialize + DeserializeOwned + Layout {
    /// The schema version that this type writes.
    const VERSION: u32 = 1;
    /// Records of this version and later decode as this type without a migration step.
    const COMPATIBLE_SINCE: u32 = Self::VERSION;
    /// The oldest version that migration steps can read.
    const OLDEST_VERSION: u32 = Self::COMPATIBLE_SINCE;
    /// Whether a field of this type can be absent.
    const IS_OPTIONAL: bool = false;

    /// The type's `type_name` in the manifest.
    fn describe_type(collector: &mut SchemaCollector) -> String;

    #[doc(hidden)]
    fn describe_fields(collector: &mut SchemaCollector) -> Vec<FieldSpec> {
        vec![collector.describe_field("(value)", false, "\0", &[Self::describe_type])]
    }

    /// Decodes a record whose version is not in `COMPATIBLE_SINCE..=VERSION`.
    #[doc(hidden)]
    fn migrate_record(record: &Record) -> Stored<Self> {
        panic!("no migration step reads schema_version={}", record.schema_version)
    }

    #[doc(hidden)]
    fn into_error(self) -> Error {
        Error::new(&self, Vec::new())
    }
}

/// [`Data`] that a method returns as it is: every type except `Result` and `Promise`.
#[diagnostic::on_unimplemented(
    message = "a method cannot return `{Self}`",
    note = "return a #[data] type, a Promise, a Reply, or a Result of one of them"
)]
pub trait PlainData: Data {}

/// Implements [`PlainData`] for types that are described by their Rust name.
macro_rules! implement_named_data {
    ($($name:ty),* $(,)?) => {$(
        impl $crate::Data for $name {
            fn describe_type(_: &mut $crate::SchemaCollector) -> String {
                stringify!($name).into()
            }
        }

        impl $crate::PlainData for $name {}

        $crate::data::implement_scalar_layout!($name, stringify!($name));
    )*};
}
pub(crate) use implement_named_data;

macro_rules! implement_scalar_layout {
    ($rust_type:ty, $name:expr) => {
        impl $crate::layout::Layout for $rust_type {
            fn describe_layout(
                collector: &mut $crate::layout::LayoutCollector,
            ) -> ::vatwork_abi::layout::TypeIndex {
                collector.add_scalar($name)
            }
        }
    };
}
pub(crate) use implement_scalar_layout;

implement_named_data!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f32, f64);
implement_named_data!((), bool, char, String, ByteBuf, Duration);

/// Implements [`PlainData`] for generic types. The template has a NUL for each parameter.
macro_rules! implement_generic_data {
    ($(<$($parameter:ident $(: $bound:path)?),+> $name:ty => $template:literal;)*) => {$(
        impl<$($parameter: Data $(+ $bound)?),+> Data for $name {
            fn describe_type(collector: &mut SchemaCollector) -> String {
                collector.fill_template($template, &[$($parameter::describe_type),+])
            }
        }

        impl<$($parameter: Data $(+ $bound)?),+> PlainData for $name {}
    )*};
}

implement_generic_data! {
    <T> Box<T> => "Box<\0>";
    <T> Vec<T> => "Vec<\0>";
    <T> VecDeque<T> => "Vec<\0>";
    <T: Ord> BTreeSet<T> => "BTreeSet<\0>";
    <K: Ord, V> BTreeMap<K, V> => "BTreeMap<\0, \0>";
    <A> (A,) => "(\0,)";
    <A, B> (A, B) => "(\0, \0)";
    <A, B, C> (A, B, C) => "(\0, \0, \0)";
    <A, B, C, D> (A, B, C, D) => "(\0, \0, \0, \0)";
    <A, B, C, D, E> (A, B, C, D, E) => "(\0, \0, \0, \0, \0)";
    <A, B, C, D, E, F> (A, B, C, D, E, F) => "(\0, \0, \0, \0, \0, \0)";
}

impl<T: Data> Data for Option<T> {
    const IS_OPTIONAL: bool = true;

    fn describe_type(collector: &mut SchemaCollector) -> String {
        collector.fill_template("Option<\0>", &[T::describe_type])
    }
}

impl<T: Data> PlainData for Option<T> {}

impl<T: Data, E: Data> Data for Result<T, E> {
    fn describe_type(collector: &mut SchemaCollector) -> String {
        collector.fill_template("Result<\0, \0>", &[T::describe_type, E::describe_type])
    }
}

impl<T: Data, const LENGTH: usize> Data for [T; LENGTH]
where
    Self: Serialize + DeserializeOwned,
{
    fn describe_type(collector: &mut SchemaCollector) -> String {
        format!("[{}; {LENGTH}]", T::describe_type(collector))
    }
}

impl<T, const LENGTH: usize> PlainData for [T; LENGTH] where Self: Data {}

/// Implements [`Layout`] for generic types.
macro_rules! implement_generic_layout {
    ($collector:ident: $(<$($parameter:ident),+> $name:ty => $layout:expr;)*) => {$(
        impl<$($parameter: Layout),+> Layout for $name {
            fn describe_layout($collector: &mut LayoutCollector) -> TypeIndex {
                $layout
            }
        }
    )*};
}

implement_generic_layout! { collector:
    <T> Option<T> => collector.add_wrapper(Type::Optional, T::describe_layout);
    <T> Vec<T> => collector.add_wrapper(Type::Sequence, T::describe_layout);
    <T> VecDeque<T> => Vec::<T>::describe_layout(collector);
    <T> BTreeSet<T> => collector.add_wrapper(Type::Set, T::describe_layout);
    <K, V> BTreeMap<K, V> => {
        let (key, value) = (K::describe_layout(collector), V::describe_layout(collector));
        collector.add_type(Type::Map { key, value })
    };
    // A record of type `Box<T>` has version 1, whatever the version of `T` is.
    <T> Box<T> => collector.describe_value_type(std::any::TypeId::of::<Self>(), &NamedShape {
        name: "Box",
        version: 1,
        compatible_since: 1,
        previous: None,
        shape: Shape::Newtype(T::describe_layout),
    });
    <T, E> Result<T, E> => collector.describe_shape(&Shape::Enum {
        tag: None,
        content: None,
        variants: &[
            (MemberName { name: "Ok", rule: None, aliases: &[] }, Shape::Newtype(T::describe_layout)),
            (MemberName { name: "Err", rule: None, aliases: &[] }, Shape::Newtype(E::describe_layout)),
        ],
    });
}

macro_rules! implement_tuple_layout {
    ($(($($element:ident),+))*) => {
        implement_generic_layout! { collector: $(
            <$($element),+> ($($element,)+) => {
                collector.describe_shape(&Shape::Tuple(&[$($element::describe_layout),+]))
            };
        )*}
    };
}

implement_tuple_layout!((A)(A, B)(A, B, C)(A, B, C, D)(A, B, C, D, E)(A, B, C, D, E, F));

impl<T: Layout, const LENGTH: usize> Layout for [T; LENGTH] {
    fn describe_layout(collector: &mut LayoutCollector) -> TypeIndex {
        collector.add_wrapper(
            |element| Type::Array { element, length: LENGTH as u32 },
            T::describe_layout,
        )
    }
}
