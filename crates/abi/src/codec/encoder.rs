//! Writes serde's data model as CBOR, in the shapes that JSON would use.

use serde::{Serialize, ser};

use super::{CodecError, initial_byte::*};
use crate::limits::MAX_NESTING_DEPTH;

type Result<T = ()> = std::result::Result<T, CodecError>;

pub(super) struct Encoder {
    output: Vec<u8>,
    depth: usize,
}

impl Encoder {
    pub(super) fn new() -> Self {
        Self { output: Vec::with_capacity(128), depth: 0 }
    }

    pub(super) fn into_bytes(self) -> Vec<u8> {
        self.output
    }

    fn write_header(&mut self, major_type: u8, argument: u64) {
        let (additional_information, byte_count) = match argument {
            0..24 => return self.output.push(major_type | argument as u8),
            24..=0xff => (24, 1),
            0x100..=0xffff => (25, 2),
            0x1_0000..=0xffff_ffff => (26, 4),
            _ => (27, 8),
        };
        self.output.push(major_type | additional_information);
        // A fixed-size copy compiles to one store; a variable-size one is a host call in Wasm.
        self.output.extend_from_slice(&(argument << (64 - 8 * byte_count)).to_be_bytes());
        self.output.truncate(self.output.len() - (8 - byte_count));
    }

    fn write_string(&mut self, major_type: u8, bytes: &[u8]) -> Result {
        self.write_header(major_type, bytes.len() as u64);
        self.output.extend_from_slice(bytes);
        Ok(())
    }

    fn write_simple<const N: usize>(&mut self, initial_byte: u8, payload: [u8; N]) -> Result {
        self.output.push(initial_byte);
        self.output.extend_from_slice(&payload);
        Ok(())
    }

    fn write_wide_integer(&mut self, major_type: u8, bignum_tag: u8, argument: u128) -> Result {
        if let Ok(argument) = u64::try_from(argument) {
            self.write_header(major_type, argument);
            return Ok(());
        }
        self.output.push(bignum_tag);
        self.write_string(BYTES, &argument.to_be_bytes()[argument.leading_zeros() as usize / 8..])
    }

    fn begin_container(&mut self, major_type: u8, length: Option<usize>) -> Result<Container<'_>> {
        let outer_depth = self.depth;
        if outer_depth == MAX_NESTING_DEPTH {
            return Err(CodecError::from_excess_nesting());
        }
        self.depth += 1;
        match length {
            Some(length) => self.write_header(major_type, length as u64),
            None => self.output.push(major_type | INDEFINITE),
        }
        Ok(Container { encoder: self, outer_depth, is_indefinite: length.is_none() })
    }

    /// Begins `{variant: container}`. Finishing the result closes both levels.
    fn begin_variant(
        &mut self,
        variant: &str,
        major_type: u8,
        length: usize,
    ) -> Result<Container<'_>> {
        let outer_depth = self.begin_container(MAP, Some(1))?.outer_depth;
        self.write_string(TEXT, variant.as_bytes())?;
        Ok(Container { outer_depth, ..self.begin_container(major_type, Some(length))? })
    }
}

pub(super) struct Container<'a> {
    encoder: &'a mut Encoder,
    outer_depth: usize,
    is_indefinite: bool,
}

impl Container<'_> {
    fn write_end(self) -> Result {
        self.encoder.depth = self.outer_depth;
        if self.is_indefinite { self.encoder.write_simple(BREAK, []) } else { Ok(()) }
    }
}

macro_rules! widen_integers {
    ($wide_method:ident: $($method:ident($integer:ty)),*) => {$(
        fn $method(self, value: $integer) -> Result {
            self.$wide_method(value.into())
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

    widen_integers!(serialize_u64: serialize_u8(u8), serialize_u16(u16), serialize_u32(u32));
    widen_integers!(serialize_i64: serialize_i8(i8), serialize_i16(i16), serialize_i32(i32));

    fn serialize_bool(self, value: bool) -> Result {
        self.write_simple(if value { TRUE } else { FALSE }, [])
    }

    fn serialize_u64(self, value: u64) -> Result {
        self.write_header(UNSIGNED, value);
        Ok(())
    }

    fn serialize_i64(self, value: i64) -> Result {
        self.serialize_i128(value.into())
    }

    fn serialize_u128(self, value: u128) -> Result {
        self.write_wide_integer(UNSIGNED, UNSIGNED_BIGNUM, value)
    }

    fn serialize_i128(self, value: i128) -> Result {
        match u128::try_from(value) {
            Ok(value) => self.serialize_u128(value),
            Err(_) => self.write_wide_integer(NEGATIVE, NEGATIVE_BIGNUM, !value as u128),
        }
    }

    fn serialize_f32(self, value: f32) -> Result {
        self.write_simple(FLOAT32, value.to_be_bytes())
    }

    fn serialize_f64(self, value: f64) -> Result {
        self.write_simple(FLOAT64, value.to_be_bytes())
    }

    fn serialize_char(self, value: char) -> Result {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, value: &str) -> Result {
        self.write_string(TEXT, value.as_bytes())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result {
        self.write_string(BYTES, value)
    }

    fn serialize_none(self) -> Result {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        let start = self.output.len();
        value.serialize(&mut *self)?;
        if self.output.get(start) == Some(&NULL) {
            return Err(CodecError::new(&"Some(None) and Some(()) would decode as None"));
        }
        Ok(())
    }

    fn serialize_unit(self) -> Result {
        self.write_simple(NULL, [])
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
        self.begin_container(ARRAY, length)
    }

    fn serialize_tuple(self, length: usize) -> Result<Container<'a>> {
        self.begin_container(ARRAY, Some(length))
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Container<'a>> {
        self.begin_container(ARRAY, Some(length))
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        length: usize,
    ) -> Result<Container<'a>> {
        self.begin_variant(variant, ARRAY, length)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Container<'a>> {
        self.begin_container(MAP, length)
    }

    fn serialize_struct(self, _: &str, length: usize) -> Result<Container<'a>> {
        self.begin_container(MAP, Some(length))
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        length: usize,
    ) -> Result<Container<'a>> {
        self.begin_variant(variant, MAP, length)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! implement_container {
    ($trait_name:ident: $($method:ident($($key:ident)?)),*) => {
        impl ser::$trait_name for Container<'_> {
            type Ok = ();
            type Error = CodecError;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($key: &str,)? value: &T) -> Result {
                $(self.encoder.write_string(TEXT, $key.as_bytes())?;)?
                value.serialize(&mut *self.encoder)
            })*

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
implement_container!(SerializeMap: serialize_key(), serialize_value());
implement_container!(SerializeStruct: serialize_field(key));
implement_container!(SerializeStructVariant: serialize_field(key));
