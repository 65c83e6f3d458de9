//! Keeps the fields of a later version inside a value, so that they go wherever it goes.

use std::{
    any::type_name,
    cell::Cell,
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
};

use serde::{
    Deserializer, Serialize, Serializer,
    de::{DeserializeSeed, MapAccess, Visitor, value::BorrowedStrDeserializer},
    forward_to_deserialize_any,
};
use vatwork_abi::codec::Item;

thread_local! {
    /// Whether a record is being encoded or decoded. A message neither supplies unknown fields,
    /// whose types no upgrade has checked, nor takes them to a callee that would refuse them.
    static IS_IN_RECORD: Cell<bool> = const { Cell::new(false) };
}

#[inline(always)]
pub(crate) fn run_record_codec<T>(codec: impl FnOnce() -> T) -> T {
    let was_in_record = IS_IN_RECORD.replace(true);
    let result = codec();
    IS_IN_RECORD.set(was_in_record);
    result
}

/// As a member of a `#[data]` struct, holds the stored fields that only a later version declares.
/// They are stored again wherever the struct is moved or cloned to, and are never sent. A member that
/// is moved into a struct of another type stores none.
///
/// Adding the member changes no layout. All values of this type are equal, so that unknown fields
/// affect no comparison.
#[derive(Clone, Default)]
pub struct UnknownFields {
    /// The type name of the struct that they were read from.
    owner_type: &'static str,
    fields: Vec<(String, Item)>,
}

impl fmt::Debug for UnknownFields {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("..")
    }
}

impl PartialEq for UnknownFields {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for UnknownFields {}

impl PartialOrd for UnknownFields {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for UnknownFields {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for UnknownFields {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// `#[data]` flattens this map into the enclosing struct.
impl Serialize for UnknownFields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.fields.iter().map(|(name, value)| (name, value)))
    }
}

/// Whether the struct `T` is encoded without `unknown`. An upgrade has checked the fields only for
/// the type that they were read from, and another type may declare the same names.
pub fn should_omit_fields<T>(unknown: &UnknownFields) -> bool {
    unknown.fields.is_empty() || !IS_IN_RECORD.get() || unknown.owner_type != type_name::<T>()
}

/// Passes a deserializer to `deserialize`, a struct's derived function, and collects the fields
/// that it would ignore. Unlike `#[serde(flatten)]`, this buffers no known field.
pub fn deserialize_struct<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    deserialize: impl FnOnce(FieldFilter<'_, D>) -> Result<T, D::Error>,
) -> Result<(T, UnknownFields), D::Error> {
    let mut unknown = UnknownFields { owner_type: type_name::<T>(), fields: Vec::new() };
    let value = deserialize(FieldFilter { inner: deserializer, known: &[], unknown: &mut unknown });
    Ok((value?, unknown))
}

/// Wraps a struct's deserializer, then its visitor, and then its entries.
pub struct FieldFilter<'a, Inner> {
    inner: Inner,
    /// Includes aliases.
    known: &'static [&'static str],
    unknown: &'a mut UnknownFields,
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for FieldFilter<'_, D> {
    type Error = D::Error;

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        known: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        let filter = FieldFilter { inner: visitor, known, unknown: self.unknown };
        match IS_IN_RECORD.get() {
            true => self.inner.deserialize_struct(name, known, filter),
            false => self.inner.deserialize_struct(name, known, filter.inner),
        }
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.inner.deserialize_any(visitor)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for FieldFilter<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(FieldFilter { inner: map, known: self.known, unknown: self.unknown })
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for FieldFilter<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        while let Some(name) = self.inner.next_key::<&'de str>()? {
            if self.known.contains(&name) {
                return seed.deserialize(BorrowedStrDeserializer::new(name)).map(Some);
            }
            self.unknown.fields.push((name.into(), self.inner.next_value()?));
        }
        Ok(None)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(seed)
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::codec::{decode_arguments, decode_value};

    use crate::{
        prelude::*,
        record::{Stored, encode, encode_record},
    };

    #[data]
    #[derive(Clone, Debug, PartialEq)]
    #[serde(rename_all = "camelCase")]
    struct Old<T> {
        #[serde(alias = "size")]
        order_size: T,
        unknown: UnknownFields,
    }

    #[data]
    #[derive(Debug, PartialEq)]
    struct New<T> {
        #[serde(alias = "orderSize")]
        size: T,
        #[serde(default)]
        notes: Vec<T>,
    }

    #[data]
    #[derive(Debug, PartialEq)]
    #[serde(tag = "type")]
    enum Tagged<T> {
        Open(T),
    }

    fn store_as<Source: Data, Target: Data>(value: &Source) -> Target {
        Stored::from_record(&encode_record(&[], value)).value
    }

    #[test]
    fn fields_follow_a_value_into_another_record() {
        let (size, notes) = (u128::MAX, vec![u128::MAX, 1]);
        let mut old: Old<u128> = store_as(&New { size, notes: notes.clone() });
        old.order_size -= 1;
        let new: Vec<New<u128>> = store_as(&vec![old]);
        assert_eq!(new, [New { size: size - 1, notes }]);

        let tagged = Tagged::Open(New { size: 1, notes: vec![2_u8] });
        let old: Tagged<Old<u8>> = store_as(&tagged);
        assert_eq!(store_as::<_, Tagged<New<u8>>>(&old), tagged);
    }

    /// The later version has no unknown fields to move, and no upgrade has checked them in that type.
    #[test]
    fn member_that_is_moved_into_another_type_stores_no_fields() {
        #[data]
        struct Trade {
            size: u8,
            notes: Vec<u8>,
            unknown: UnknownFields,
        }
        let old: Old<u8> = store_as(&New { size: 1_u8, notes: vec![2] });
        let trade = Trade { size: 3, notes: vec![4], unknown: old.unknown.clone() };
        assert_eq!(store_as::<_, New<u8>>(&trade), New { size: 3, notes: vec![4] });

        let text = Old { order_size: "text".to_owned(), unknown: old.unknown.clone() };
        assert_eq!(store_as::<_, New<String>>(&text), New { size: "text".into(), notes: vec![] });

        let rebuilt = Old { order_size: 5_u8, unknown: old.unknown };
        assert_eq!(store_as::<_, New<u8>>(&rebuilt), New { size: 5, notes: vec![2] });
    }

    #[test]
    fn fields_are_neither_sent_nor_received() {
        let (new, plain) = (New { size: 1_u8, notes: vec![2] }, New { size: 1, notes: vec![] });
        let old: Old<u8> = store_as(&new);
        assert_eq!(decode_value::<New<u8>>(&encode(&old)).unwrap(), plain);

        let result: Old<u8> = decode_value(&encode(&new)).unwrap();
        assert_eq!(store_as::<_, New<u8>>(&result), plain);
        let error = decode_arguments::<Old<u8>>(&encode(&new)).unwrap_err();
        assert!(error.to_string().contains("unknown field `notes`"), "{error}");
    }
}
