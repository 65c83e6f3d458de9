//! Writes the postcard format. The library assembles each integer in a buffer and then copies it,
//! which in a guest takes several calls. This encoder stores it once, and has no error paths.

use std::fmt;

use serde::{Serialize, de, ser};

const MAX_SHORT_BYTES: usize = 32;

type Result<T = ()> = std::result::Result<T, NoError>;

/// Appends the postcard encoding of `value`. Panics if `value` raises an error, or has a sequence
/// of unknown length.
pub fn append_envelope(value: &impl Serialize, output: &mut Vec<u8>) {
    let Ok(()) = value.serialize(Encoder(output));
}

/// The error type of a codec that panics instead.
#[derive(Debug, thiserror::Error)]
pub enum NoError {}

impl ser::Error for NoError {
    fn custom<T: fmt::Display>(message: T) -> Self {
        panic!("cannot encode an envelope: {message}")
    }
}

impl de::Error for NoError {
    /// Omits the message, whose formatting of floats would be linked into every guest.
    fn custom<T: fmt::Display>(_: T) -> Self {
        panic!("an envelope does not match this version of the guest ABI")
    }
}

struct Encoder<'a>(&'a mut Vec<u8>);

impl Encoder<'_> {
    /// Writes a length or a variant's index, which is usually one byte.
    #[inline]
    fn write_prefix(self, value: u64) -> Result<Self> {
        match self.0.len() < self.0.capacity() && value < 0x80 {
            true => self.0.push(value as u8),
            false => append_integer(self.0, value),
        }
        Ok(self)
    }

    fn write_length(self, length: Option<usize>) -> Result<Self> {
        self.write_prefix(length.expect("a sequence in an envelope has a known length") as u64)
    }
}

/// Appends `value` in LEB128.
#[inline(never)]
fn append_integer(output: &mut Vec<u8>, value: u64) {
    const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;
    // Each step halves the groups of bits, until each byte has 7 of them.
    let word = value & 0x0fff_ffff | (value << 4) & 0x0fff_ffff_0000_0000;
    let word = word & 0x0000_3fff_0000_3fff | (word << 2) & 0x3fff_0000_3fff_0000;
    let word = word & 0x007f_007f_007f_007f | (word << 1) & 0x7f00_7f00_7f00_7f00;
    if value >> 56 != 0 {
        append_word(output, word | CONTINUATION_BITS, 8);
        return append_integer(output, value >> 56);
    }
    let last_index = (word | 1).ilog2() as usize / 8;
    append_word(output, word | CONTINUATION_BITS & ((1 << (8 * last_index)) - 1), last_index + 1);
}

/// Defines `Serializer` methods that have the same body.
macro_rules! define_methods {
    (|$encoder:ident| $body:expr => $output:ty: $($method:ident($($parameter:tt)*))+) => {$(
        #[inline]
        fn $method(self, $($parameter)*) -> Result<$output> {
            let $encoder = self;
            $body
        }
    )+};
}

impl ser::Serializer for Encoder<'_> {
    type Ok = ();
    type Error = NoError;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    define_methods!(|encoder| encoder.write_prefix(value.into()).map(drop) => ():
        serialize_bool(value: bool) serialize_u16(value: u16) serialize_u32(value: u32)
        serialize_unit_variant(_: &str, value: u32, _: &str));
    define_methods!(|encoder| postcard::to_io(&value, encoder.0).map(drop).map_err(ser::Error::custom) => ():
        serialize_u128(value: u128) serialize_i8(value: i8)
        serialize_i16(value: i16) serialize_i32(value: i32) serialize_i64(value: i64)
        serialize_i128(value: i128) serialize_f32(value: f32) serialize_f64(value: f64)
        serialize_char(value: char));
    define_methods!(|_encoder| Ok(()) => (): serialize_unit() serialize_unit_struct(_: &str));
    define_methods!(|encoder| encoder.write_prefix(0).map(drop) => (): serialize_none());
    define_methods!(|encoder| encoder.serialize_bytes(text.as_bytes()) => (): serialize_str(text: &str));
    define_methods!(|encoder| Ok(encoder) => Self:
        serialize_tuple(_: usize) serialize_tuple_struct(_: &str, _: usize)
        serialize_struct(_: &str, _: usize));
    define_methods!(|encoder| encoder.write_prefix(index.into()) => Self:
        serialize_tuple_variant(_: &str, index: u32, _: &str, _: usize)
        serialize_struct_variant(_: &str, index: u32, _: &str, _: usize));
    define_methods!(|encoder| encoder.write_length(length) => Self:
        serialize_seq(length: Option<usize>) serialize_map(length: Option<usize>));

    #[inline]
    fn serialize_u64(self, value: u64) -> Result {
        append_integer(self.0, value);
        Ok(())
    }

    #[inline]
    fn serialize_u8(self, value: u8) -> Result {
        self.0.push(value);
        Ok(())
    }

    #[inline(never)]
    fn serialize_bytes(self, bytes: &[u8]) -> Result {
        append_bytes(self.write_prefix(bytes.len() as u64)?.0, bytes);
        Ok(())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self.write_prefix(1)?)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T>(self, _: &str, index: u32, _: &str, value: &T) -> Result
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.write_prefix(index.into())?)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! implement_container {
    ($trait_name:ident: $($method:ident($($ignored:ty)?)),+) => {
        impl ser::$trait_name for Encoder<'_> {
            type Ok = ();
            type Error = NoError;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $ignored,)? value: &T) -> Result {
                value.serialize(Encoder(self.0))
            })+

            fn end(self) -> Result {
                Ok(())
            }
        }
    };
}

implement_container!(SerializeSeq: serialize_element());
implement_container!(SerializeTuple: serialize_element());
implement_container!(SerializeTupleStruct: serialize_field());
implement_container!(SerializeTupleVariant: serialize_field());
implement_container!(SerializeMap: serialize_key(), serialize_value());
implement_container!(SerializeStruct: serialize_field(&str));
implement_container!(SerializeStructVariant: serialize_field(&str));

/// Appends the `length` least significant bytes of `word`, in little-endian order.
#[inline]
pub(crate) fn append_word(output: &mut Vec<u8>, word: u64, length: usize) {
    let end = output.len() + length;
    output.extend_from_slice(&word.to_le_bytes());
    output.truncate(end);
}

/// In a guest, a copy of variable length is a call into the host.
#[inline(always)]
pub(crate) fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    match bytes.len() {
        1 => output.push(bytes[0]),
        2..4 => append_overlapping::<2>(output, bytes),
        4..8 => append_overlapping::<4>(output, bytes),
        8..16 => append_overlapping::<8>(output, bytes),
        16..=MAX_SHORT_BYTES => append_overlapping::<16>(output, bytes),
        _ => output.extend_from_slice(bytes),
    }
}

/// Appends between `LENGTH` and twice as many bytes as two copies of constant size.
#[inline]
fn append_overlapping<const LENGTH: usize>(output: &mut Vec<u8>, bytes: &[u8]) {
    let tail_start = output.len() + bytes.len() - LENGTH;
    output.extend_from_slice(&bytes[..LENGTH]);
    output.truncate(tail_start);
    output.extend_from_slice(&bytes[bytes.len() - LENGTH..][..LENGTH]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_equals_that_of_postcard_at_every_length() {
        for length in 0..64u8 {
            let value = (1u64 << length, serde_bytes::ByteBuf::from(Vec::from_iter(0..length)));
            let mut output = vec![7];
            append_envelope(&value, &mut output);
            assert_eq!(output, postcard::to_extend(&value, vec![7]).unwrap());
        }
    }

    #[test]
    fn encoding_equals_that_of_postcard_for_every_type_of_the_data_model() {
        #[derive(Serialize)]
        enum Variant {
            Unit,
            Newtype(std::num::Wrapping<u16>),
            Tuple(Option<char>, Option<f32>, f64, ()),
            Struct { map: std::collections::BTreeMap<String, bool> },
        }
        for integer in (0..64).flat_map(|shift| [u64::MAX >> shift, 0x9e37_79b9_7f4a_7c15 >> shift])
        {
            let variants = vec![
                Variant::Unit,
                Variant::Newtype(std::num::Wrapping(integer as u16)),
                Variant::Tuple(Some('é'), None, integer as f64, ()),
                Variant::Struct { map: [(integer.to_string(), true)].into() },
            ];
            let unsigned =
                (integer - 1, integer, integer as u8, integer as u32, u128::from(integer) << 64);
            let value = (unsigned, integer as i8, !integer as i64, variants);
            let mut output = Vec::new();
            append_envelope(&value, &mut output);
            assert_eq!(output, postcard::to_stdvec(&value).unwrap());
        }
    }
}
