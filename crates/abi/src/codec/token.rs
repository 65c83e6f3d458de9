//! The subset of CBOR items that a body can hold.

use std::convert::Infallible;

use cbor4ii::core::{
    dec::{self, Decode},
    major, marker, types,
};
use serde::de::{self, Error, Unexpected};

use super::CodecError;

const UNSIGNED_BIGNUM: u8 = 0xc2;
const NEGATIVE_BIGNUM: u8 = 0xc3;

/// A scalar, or the start of a container whose length is `None` if it is indefinite.
#[derive(Clone, Copy)]
pub(super) enum Token<'de> {
    Null,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    WideUnsigned(u128),
    WideSigned(i128),
    Float(f64),
    Bytes(&'de [u8]),
    Text(&'de str),
    Array(Option<usize>),
    Map(Option<usize>),
}

impl<'de> Token<'de> {
    #[inline(never)]
    pub(super) fn read(input: &mut &'de [u8]) -> Result<Self, CodecError> {
        let (initial_byte, mut reader) = (input.first().copied().unwrap_or(0), Reader(input));
        let token = Self::decode_item(initial_byte, &mut reader);
        *input = reader.0;
        token.map_err(|error| describe_error(error, initial_byte))
    }

    fn decode_item(
        initial_byte: u8,
        reader: &mut Reader<'de>,
    ) -> Result<Self, dec::Error<Infallible>> {
        Ok(match (dec::if_major(initial_byte), initial_byte) {
            (major::UNSIGNED, _) => Self::Unsigned(u64::decode(reader)?),
            (major::BYTES, _) => Self::Bytes(types::Bytes::decode(reader)?.0),
            (major::STRING, _) => Self::Text(Decode::decode(reader)?),
            (major::ARRAY, _) => Self::Array(types::Array::len(reader)?),
            (major::MAP, _) => Self::Map(types::Map::len(reader)?),
            (major::NEGATIVE, _) | (_, NEGATIVE_BIGNUM) => Self::from_signed(i128::decode(reader)?),
            (_, UNSIGNED_BIGNUM) => Self::from_unsigned(u128::decode(reader)?),
            (_, marker::FALSE | marker::TRUE | marker::NULL) => {
                Option::decode(reader)?.map_or(Self::Null, Self::Bool)
            }
            (_, marker::F32) => Self::Float(f32::decode(reader)?.into()),
            // Every other initial byte is refused as a mismatch.
            _ => Self::Float(f64::decode(reader)?),
        })
    }

    fn from_unsigned(integer: u128) -> Self {
        integer.try_into().map_or(Self::WideUnsigned(integer), Self::Unsigned)
    }

    fn from_signed(integer: i128) -> Self {
        integer.try_into().map_or(Self::WideSigned(integer), Self::Signed)
    }

    pub(super) fn from_decimal(text: &str) -> Option<Self> {
        text.parse().map(Self::from_unsigned).or_else(|_| text.parse().map(Self::from_signed)).ok()
    }

    /// Refuses a plus sign, leading zeros and `-0`, so that each integer has one text.
    pub(super) fn from_canonical_decimal(text: &str) -> Option<Self> {
        match text.as_bytes() {
            b"0" | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => Self::from_decimal(text),
            _ => None,
        }
    }

    /// Fails if converting to `f32` or `f64` would round an integer, or make a float infinite or 0.
    #[inline(never)]
    pub(super) fn check_float_conversion(self, is_f32: bool) -> Result<(), CodecError> {
        let (name, digit_count) =
            if is_f32 { ("f32", f32::MANTISSA_DIGITS) } else { ("f64", f64::MANTISSA_DIGITS) };
        let is_exact = |magnitude: u64| {
            magnitude.leading_zeros() + magnitude.trailing_zeros() + digit_count >= u64::BITS
        };
        let is_representable = match self {
            Self::Unsigned(integer) => is_exact(integer),
            Self::Signed(integer) => is_exact(integer.unsigned_abs()),
            Self::Float(wide) if is_f32 => {
                let narrow = wide as f32;
                narrow.is_finite() == wide.is_finite() && (narrow == 0.0) == (wide == 0.0)
            }
            _ => true,
        };
        match is_representable {
            true => Ok(()),
            false => Err(CodecError::new(&format_args!("{name} cannot represent the number"))),
        }
    }

    #[cold]
    pub(super) fn into_type_error(self, expected: &dyn de::Expected) -> CodecError {
        let actual = match self {
            Self::Null => Unexpected::Unit,
            Self::Bool(value) => Unexpected::Bool(value),
            Self::Unsigned(value) => Unexpected::Unsigned(value),
            Self::Signed(value) => Unexpected::Signed(value),
            Self::WideUnsigned(_) | Self::WideSigned(_) => Unexpected::Other("128-bit integer"),
            Self::Float(value) => Unexpected::Float(value),
            Self::Bytes(value) => Unexpected::Bytes(value),
            Self::Text(value) => Unexpected::Str(value),
            Self::Array(_) => Unexpected::Seq,
            Self::Map(_) => Unexpected::Map,
        };
        CodecError::invalid_type(actual, expected)
    }
}

#[cold]
fn describe_error(error: dec::Error<Infallible>, initial_byte: u8) -> CodecError {
    let is_bignum = matches!(initial_byte, UNSIGNED_BIGNUM | NEGATIVE_BIGNUM);
    match error {
        dec::Error::Eof { .. } | dec::Error::RequireLength { .. } => {
            CodecError::new(&"the CBOR body is truncated")
        }
        dec::Error::RequireUtf8 { .. } => CodecError::new(&"a string is not valid UTF-8"),
        _ if is_bignum => CodecError::new(&"integer does not fit in 128 bits"),
        _ => {
            CodecError::new(&format_args!("unsupported CBOR item with initial_byte={initial_byte}"))
        }
    }
}

/// Unlike the library's slice reader, this leaves the remaining input visible.
struct Reader<'de>(&'de [u8]);

impl<'de> dec::Read<'de> for Reader<'de> {
    type Error = Infallible;

    fn fill<'short>(&'short mut self, _: usize) -> Result<dec::Reference<'de, 'short>, Infallible> {
        Ok(dec::Reference::Long(self.0))
    }

    fn advance(&mut self, byte_count: usize) {
        self.0 = self.0.get(byte_count..).unwrap_or_default();
    }
}
