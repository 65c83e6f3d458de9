//! Writes serde's data model as CBOR, in the shapes that JSON would use.

use std::convert::Infallible;

use cbor4ii::core::{
    enc::{self, Encode},
    major, marker, types,
};
use serde::{Serialize, ser};

use super::CodecError;
use crate::{
    envelope::{append_bytes, append_word},
    limits::MAX_NESTING_DEPTH,
};

type Result<T = ()> = std::result::Result<T, CodecError>;

pub(super) struct Encoder {
    output: Vec<u8>,
    depth: usize,
    /// The map keys that are `null`, those of references included.
    pub(super) null_key_count: usize,
}

impl enc::Write for Encoder {
    type Error = Infallible;

    #[inline]
    fn push(&mut self, bytes: &[u8]) -> std::result::Result<(), Infallible> {
        append_bytes(&mut self.output, bytes);
        Ok(())
    }
}

#[derive(Clone, Copy)]
#[repr(u8)]
enum ContainerKind {
    Array = major::ARRAY,
    Map = major::MAP,
}

impl Encoder {
    pub(super) fn new() -> Self {
        Self { output: Vec::with_capacity(128), depth: 0, null_key_count: 0 }
    }

    pub(super) fn into_bytes(self) -> Vec<u8> {
        self.output
    }

    #[inline(never)]
    fn write_item(&mut self, item: impl Encode) {
        assert!(item.encode(self).is_ok(), "writing to a Vec cannot fail");
    }

    /// Writes the commonest heads with one store. The library appends several pieces for each.
    #[inline(always)]
    fn write_head(&mut self, major_type: u8, argument: u32) {
        let (suffix, length) = match argument {
            0..24 => return self.output.push(major_type << 5 | argument as u8),
            24..0x100 => (24, 1),
            0x100..0x10000 => (25, 2),
            _ => (26, 4),
        };
        let argument_bytes = (argument << (32 - 8 * length)).swap_bytes();
        let word = u64::from(major_type << 5 | suffix) | u64::from(argument_bytes) << 8;
        append_word(&mut self.output, word, 1 + length);
    }

    #[inline(never)]
    fn write_unsigned(&mut self, value: u64) {
        match u32::try_from(value) {
            Ok(value) => self.write_head(major::UNSIGNED, value),
            Err(_) => self.write_item(value),
        }
    }

    #[inline(never)]
    fn write_text(&mut self, text: &str) {
        let Ok(length) = u32::try_from(text.len()) else { return self.write_item(text) };
        self.write_head(major::STRING, length);
        append_bytes(&mut self.output, text.as_bytes());
    }

    #[inline]
    fn begin_container(
        &mut self,
        kind: ContainerKind,
        length: Option<usize>,
    ) -> Result<Container<'_>> {
        let (outer_depth, length) = (self.depth, length.and_then(|length| length.try_into().ok()));
        self.write_container_head(kind, length)?;
        Ok(Container { encoder: self, outer_depth, is_indefinite: length.is_none() })
    }

    #[inline(never)]
    fn write_container_head(&mut self, kind: ContainerKind, length: Option<u32>) -> Result {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(CodecError::from_excess_nesting());
        }
        self.depth += 1;
        match length {
            Some(length) => self.write_head(kind as u8, length),
            None => self.output.push((kind as u8) << 5 | marker::START),
        }
        Ok(())
    }

    /// Begins `{variant: container}`. Finishing the result closes both levels.
    fn begin_variant(
        &mut self,
        variant: &str,
        kind: ContainerKind,
        length: usize,
    ) -> Result<Container<'_>> {
        let outer_depth = self.begin_container(ContainerKind::Map, Some(1))?.outer_depth;
        self.write_text(variant);
        Ok(Container { outer_depth, ..self.begin_container(kind, Some(length))? })
    }
}

pub(super) struct Container<'a> {
    encoder: &'a mut Encoder,
    outer_depth: usize,
    is_indefinite: bool,
}

impl Container<'_> {
    #[inline]
    fn write_end(self) -> Result {
        self.encoder.depth = self.outer_depth;
        if self.is_indefinite {
            self.encoder.output.push(marker::BREAK);
        }
        Ok(())
    }
}

macro_rules! write_scalars {
    ($write:ident: $($method:ident($scalar:ty) as $item:ty,)*) => {$(
        fn $method(self, value: $scalar) -> Result {
            self.$write(<$item>::from(value));
            Ok(())
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Encoder {
    type Ok = ();
    type Error = CodecError;
    type SerializeSeq = Container<'a>;
    type SerializeTuple = Container<'a>;
    type SerializeTupleStruct = Container<'a>;
    type SerializeTupleVariant = Container<'a>;
    type SerializeMap = Container<'a>;
    type SerializeStruct = Container<'a>;
    type SerializeStructVariant = Container<'a>;

    write_scalars! { write_unsigned:
        serialize_u8(u8) as u64,
        serialize_u16(u16) as u64,
        serialize_u32(u32) as u64,
        serialize_u64(u64) as u64,
    }
    write_scalars! { write_text:
        serialize_str(&str) as &str,
    }
    write_scalars! { write_item:
        serialize_bool(bool) as bool,
        serialize_i8(i8) as i64,
        serialize_i16(i16) as i64,
        serialize_i32(i32) as i64,
        serialize_i64(i64) as i64,
        serialize_u128(u128) as u128,
        serialize_i128(i128) as i128,
        serialize_f32(f32) as f32,
        serialize_f64(f64) as f64,
    }

    fn serialize_char(self, value: char) -> Result {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_bytes(self, value: &[u8]) -> Result {
        self.write_item(types::Bytes(value));
        Ok(())
    }

    fn serialize_none(self) -> Result {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        let start = self.output.len();
        value.serialize(&mut *self)?;
        if self.output.get(start) == Some(&marker::NULL) {
            return Err(CodecError::new(&"Some(None) and Some(()) would decode as None"));
        }
        Ok(())
    }

    fn serialize_unit(self) -> Result {
        self.output.push(marker::NULL);
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Result {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Result {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T>(self, _: &str, _: u32, variant: &str, value: &T) -> Result
    where
        T: Serialize + ?Sized,
    {
        self.collect_map([(variant, value)])
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Container<'a>> {
        self.begin_container(ContainerKind::Array, length)
    }

    /// Sorts a `HashSet`, so that a client's repeated call matches its idempotency key.
    #[cfg(not(target_family = "wasm"))]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result {
        if !super::decoder::is_instance_of::<I, &std::collections::HashSet<u8>>("u8>") {
            return write_elements(self, elements.into_iter());
        }
        let mut elements = Vec::from_iter(elements);
        elements.sort_by_cached_key(|element| {
            super::encode_value(element).ok().map(|value| (value.body, value.slots))
        });
        write_elements(self, elements.into_iter())
    }

    fn serialize_tuple(self, length: usize) -> Result<Container<'a>> {
        self.begin_container(ContainerKind::Array, Some(length))
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Container<'a>> {
        self.begin_container(ContainerKind::Array, Some(length))
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        length: usize,
    ) -> Result<Container<'a>> {
        self.begin_variant(variant, ContainerKind::Array, length)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Container<'a>> {
        self.begin_container(ContainerKind::Map, length)
    }

    fn serialize_struct(self, _: &str, length: usize) -> Result<Container<'a>> {
        self.begin_container(ContainerKind::Map, Some(length))
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        length: usize,
    ) -> Result<Container<'a>> {
        self.begin_variant(variant, ContainerKind::Map, length)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

#[cfg(not(target_family = "wasm"))]
fn write_elements(encoder: &mut Encoder, elements: impl Iterator<Item: Serialize>) -> Result {
    let (min_length, max_length) = elements.size_hint();
    let length = max_length.filter(|length| *length == min_length);
    let array = encoder.begin_container(ContainerKind::Array, length)?;
    for element in elements {
        element.serialize(&mut *array.encoder)?;
    }
    array.write_end()
}

impl ser::SerializeMap for Container<'_> {
    type Ok = ();
    type Error = CodecError;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        let start = self.encoder.output.len();
        key.serialize(&mut *self.encoder)?;
        self.encoder.null_key_count += usize::from(self.encoder.output[start] == marker::NULL);
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(&mut *self.encoder)
    }

    fn end(self) -> Result {
        self.write_end()
    }
}

macro_rules! implement_container {
    ($trait_name:ident: $method:ident($($key:ident)?)) => {
        impl ser::$trait_name for Container<'_> {
            type Ok = ();
            type Error = CodecError;

            fn $method<T: Serialize + ?Sized>(&mut self, $($key: &str,)? value: &T) -> Result {
                $(self.encoder.write_text($key);)?
                value.serialize(&mut *self.encoder)
            }

            fn end(self) -> Result {
                self.write_end()
            }
        }
    };
}

implement_container!(SerializeSeq: serialize_element());
implement_container!(SerializeTuple: serialize_element());
implement_container!(SerializeTupleStruct: serialize_field());
implement_container!(SerializeTupleVariant: serialize_field());
implement_container!(SerializeStruct: serialize_field(key));
implement_container!(SerializeStructVariant: serialize_field(key));
