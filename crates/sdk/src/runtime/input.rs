//! Decodes the kernel's envelopes, which are a subset of postcard.
//!
//! The kernel is trusted, so malformed input traps and the error type has no values. The compiler then
//! removes the error paths that are most of the library's decoder. See `journal/design/delivery-cost.md`.

use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};
use vatwork_abi::NoError;

use super::host::report_abi_mismatch;

type Result<T> = std::result::Result<T, NoError>;

pub(super) fn decode_input<T: DeserializeOwned>(input: &[u8]) -> T {
    let Ok(value) = T::deserialize(&mut Decoder { input, offset: 0 });
    value
}

/// Decodes a `T`, and a `U` if any input follows it.
pub(super) fn decode_extended_input<T: DeserializeOwned, U: DeserializeOwned>(
    input: &[u8],
) -> (T, Option<U>) {
    let mut decoder = Decoder { input, offset: 0 };
    let Ok(value) = T::deserialize(&mut decoder);
    (value, (decoder.offset < input.len()).then(|| decode_input(&input[decoder.offset..])))
}

struct Decoder<'de> {
    input: &'de [u8],
    offset: usize,
}

impl<'de> Decoder<'de> {
    #[inline(always)]
    fn read_integer(&mut self) -> u64 {
        let (mut value, mut shift, mut offset) = (0, 0, self.offset);
        loop {
            let Some(&byte) = self.input.get(offset) else { report_abi_mismatch() };
            value |= u64::from(byte & 0x7f) << shift;
            (shift, offset) = (shift + 7, offset + 1);
            if byte < 0x80 {
                self.offset = offset;
                return value;
            }
        }
    }

    #[inline(never)]
    fn read_bytes(&mut self) -> Vec<u8> {
        let length = self.read_integer() as usize;
        let bytes = &self.input[self.offset..][..length];
        self.offset += length;
        bytes.to_vec()
    }
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'de> {
    type Error = NoError;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        report_abi_mismatch()
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 i128 u8 u16 u128 f32 f64 char str bytes unit unit_struct newtype_struct
        tuple_struct map identifier ignored_any
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.read_integer() != 0)
    }

    fn deserialize_u32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_u32(self.read_integer() as u32)
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_u64(self.read_integer())
    }

    #[allow(unsafe_code)]
    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        // SAFETY: the kernel encoded a `String`.
        visitor.visit_string(unsafe { String::from_utf8_unchecked(self.read_bytes()) })
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_byte_buf(self.read_bytes())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.read_integer() == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let length = self.read_integer() as usize;
        self.deserialize_tuple(length, visitor)
    }

    #[inline(always)]
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Elements { decoder: self, remaining_count: length })
    }

    #[inline(always)]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_enum(self)
    }
}

struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    remaining_count: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = NoError;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        self.next_element_seed(std::marker::PhantomData)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = NoError;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(self.read_integer().into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Decoder<'de> {
    type Error = NoError;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_tuple(self, length, visitor)
    }

    #[inline(always)]
    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.tuple_variant(fields.len(), visitor)
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::{
        Delivery, Event, LocalName, NameKind, Reason, Record, Rejection, SchemaOwner,
        SyscallResult, Value,
    };

    use super::*;

    #[test]
    fn decoding_inverts_postcard_at_every_integer_length() {
        for shift in 0..64 {
            let name =
                LocalName { kind: NameKind::Timer, epoch: 1 << shift, counter: u64::MAX >> shift };
            let value = Value { body: vec![0x80; 5 * shift], slots: vec![name; 3 * shift] };
            let record = Record { schema_version: u32::MAX, value: value.clone() };
            let reason = Reason::Upgraded { component: name, incarnation: 300 };
            let causes = vec![Reason::Revoked, Reason::Trapped { message: "é".repeat(shift) }];
            let outcomes = vec![Ok(value), Err(Rejection { reason, causes })];
            let event =
                Event::Notification { handler: "a".into(), context: record.clone(), outcomes };
            let expected = (
                Delivery { incarnation: 1, unix_time_us: u64::MAX, root: name, event },
                Event::Migration { owner: SchemaOwner::Entry("b".into()), record: record.clone() },
                [
                    SyscallResult::Flag(shift % 2 == 0),
                    SyscallResult::Entries(vec![(vec![1].into(), record)]),
                ],
            );
            assert_eq!(expected, decode_input(&postcard::to_stdvec(&expected).unwrap()));
        }
    }
}
