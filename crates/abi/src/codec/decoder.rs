//! Reads untrusted CBOR into serde's data model. Time and memory are linear in the input.

use serde::de::{self, DeserializeSeed, Deserializer, Error, Unexpected, Visitor};

use super::{CodecError, initial_byte::*};
use crate::limits::MAX_NESTING_DEPTH;

type Result<T> = std::result::Result<T, CodecError>;

pub(super) struct Decoder<'de> {
    input: &'de [u8],
    depth: usize,
    /// `input.len()` at the start of the latest map key.
    input_length_at_key: usize,
}

/// A scalar, or the start of a container whose length is `None` if it is indefinite.
#[derive(Clone, Copy)]
enum Token<'de> {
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

impl Token<'_> {
    /// `argument` is CBOR's: a negative integer is `-1 - argument`.
    fn from_integer(is_negative: bool, argument: u128) -> Option<Self> {
        if !is_negative {
            return Some(argument.try_into().map_or(Self::WideUnsigned(argument), Self::Unsigned));
        }
        let integer = !i128::try_from(argument).ok()?;
        Some(integer.try_into().map_or(Self::WideSigned(integer), Self::Signed))
    }

    fn from_decimal(text: &str) -> Option<Self> {
        match text.strip_prefix('-') {
            Some(digits) => Self::from_integer(true, digits.parse::<u128>().ok()?.checked_sub(1)?),
            None => Self::from_integer(false, text.parse().ok()?),
        }
    }

    #[cold]
    fn into_type_error(self, expected: &dyn de::Expected) -> CodecError {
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
fn create_truncation_error() -> CodecError {
    CodecError::new(&"the CBOR body is truncated")
}

impl<'de> Decoder<'de> {
    pub(super) fn new(input: &'de [u8]) -> Self {
        Self { input, depth: 0, input_length_at_key: 0 }
    }

    pub(super) fn check_end(&self) -> Result<()> {
        match self.input.len() {
            0 => Ok(()),
            count => Err(CodecError::new(&format_args!("the body has trailing_bytes={count}"))),
        }
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let bytes;
        (bytes, self.input) = self.input.split_first_chunk().ok_or_else(create_truncation_error)?;
        Ok(*bytes)
    }

    fn skip_byte_if(&mut self, expected: u8) -> bool {
        let remainder = self.input.strip_prefix(&[expected]);
        self.input = remainder.unwrap_or(self.input);
        remainder.is_some()
    }

    fn read_argument(&mut self, initial_byte: u8) -> Result<u64> {
        Ok(match initial_byte & INDEFINITE {
            immediate @ 0..24 => immediate.into(),
            24 => u8::from_be_bytes(self.read_array()?).into(),
            25 => u16::from_be_bytes(self.read_array()?).into(),
            26 => u32::from_be_bytes(self.read_array()?).into(),
            27 => u64::from_be_bytes(self.read_array()?),
            _ => return Err(create_unsupported_error(initial_byte)),
        })
    }

    /// Every element takes a byte at least, so a length cannot exceed the remaining input.
    fn read_length(&mut self, initial_byte: u8) -> Result<usize> {
        let length = usize::try_from(self.read_argument(initial_byte)?).ok();
        length.filter(|&length| length <= self.input.len()).ok_or_else(create_truncation_error)
    }

    fn read_container_length(&mut self, initial_byte: u8) -> Result<Option<usize>> {
        let is_definite = initial_byte & INDEFINITE != INDEFINITE;
        is_definite.then(|| self.read_length(initial_byte)).transpose()
    }

    fn read_string(&mut self, initial_byte: u8) -> Result<&'de [u8]> {
        let (length, bytes);
        length = self.read_length(initial_byte)?;
        (bytes, self.input) = self.input.split_at(length);
        Ok(bytes)
    }

    /// Reads a negative integer or a bignum.
    fn read_wide_integer(&mut self, initial_byte: u8) -> Result<Token<'de>> {
        let argument = if initial_byte & !INDEFINITE == NEGATIVE {
            Some(self.read_argument(initial_byte)?.into())
        } else {
            let [payload_byte] = self.read_array()?;
            if payload_byte & !INDEFINITE != BYTES {
                return Err(create_unsupported_error(payload_byte));
            }
            self.read_string(payload_byte)?.iter().try_fold(0_u128, |prefix, &byte| {
                (prefix.leading_zeros() >= 8).then(|| prefix << 8 | u128::from(byte))
            })
        };
        argument
            .and_then(|argument| Token::from_integer(initial_byte != UNSIGNED_BIGNUM, argument))
            .ok_or_else(|| CodecError::new(&"integer does not fit in 128 bits"))
    }

    #[inline(never)]
    fn read_token(&mut self) -> Result<Token<'de>> {
        let [byte] = self.read_array()?;
        Ok(match (byte & !INDEFINITE, byte) {
            (UNSIGNED, _) => Token::Unsigned(self.read_argument(byte)?),
            (BYTES, _) => Token::Bytes(self.read_string(byte)?),
            (TEXT, _) => Token::Text(
                str::from_utf8(self.read_string(byte)?).map_err(|error| CodecError::new(&error))?,
            ),
            (ARRAY, _) => Token::Array(self.read_container_length(byte)?),
            (MAP, _) => Token::Map(self.read_container_length(byte)?),
            (NEGATIVE, _) | (_, UNSIGNED_BIGNUM | NEGATIVE_BIGNUM) => {
                self.read_wide_integer(byte)?
            }
            (_, FALSE | TRUE) => Token::Bool(byte == TRUE),
            (_, NULL) => Token::Null,
            (_, FLOAT32) => Token::Float(f32::from_be_bytes(self.read_array()?).into()),
            (_, FLOAT64) => Token::Float(f64::from_be_bytes(self.read_array()?)),
            _ => return Err(create_unsupported_error(byte)),
        })
    }

    /// Like `read_token`, but parses a map key in decimal text: JSON has no integer keys.
    #[inline(never)]
    fn read_integer_token(&mut self) -> Result<Token<'de>> {
        let is_key = self.input.len() == self.input_length_at_key;
        Ok(match self.read_token()? {
            token @ Token::Text(text) if is_key => Token::from_decimal(text).unwrap_or(token),
            token => token,
        })
    }

    /// Runs `visit` on a container's elements and checks that it consumed them all.
    fn visit_container<T>(
        &mut self,
        length: Option<usize>,
        visit: impl FnOnce(&mut Elements<'_, 'de>) -> Result<T>,
    ) -> Result<T> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(CodecError::from_excess_nesting());
        }
        self.depth += 1;
        let mut elements = Elements { decoder: self, length, read_count: 0, key_input: &[] };
        let value = visit(&mut elements)?;
        elements.check_end()?;
        self.depth -= 1;
        Ok(value)
    }
}

#[cold]
fn create_unsupported_error(initial_byte: u8) -> CodecError {
    CodecError::new(&format_args!("unsupported CBOR item with initial_byte={initial_byte}"))
}

/// Defines `Deserializer` methods that accept the listed tokens only, which keeps the code that is
/// instantiated for each visitor small.
macro_rules! accept_tokens {
    ($method:ident$(($($ignored:ty),*))?: |$decoder:ident.$read:ident, $visitor:ident| { $($arms:tt)* }) => {
        fn $method<V: Visitor<'de>>(self, $($(_: $ignored,)*)? $visitor: V) -> Result<V::Value> {
            let $decoder = self;
            match $decoder.$read()? {
                $($arms)*
                token => Err(token.into_type_error(&$visitor)),
            }
        }
    };
}

macro_rules! forward_methods {
    ($target:ident: $($method:ident$(($($ignored:ty),*))?),*) => {$(
        fn $method<V: Visitor<'de>>(self, $($(_: $ignored,)*)? visitor: V) -> Result<V::Value> {
            self.$target(visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = CodecError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_token()? {
            Token::Null => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Unsigned(value) => visitor.visit_u64(value),
            Token::Signed(value) => visitor.visit_i64(value),
            Token::WideUnsigned(value) => visitor.visit_u128(value),
            Token::WideSigned(value) => visitor.visit_i128(value),
            Token::Float(value) => visitor.visit_f64(value),
            Token::Bytes(value) => visitor.visit_borrowed_bytes(value),
            Token::Text(value) => visitor.visit_borrowed_str(value),
            Token::Array(length) => self.visit_container(length, |array| visitor.visit_seq(array)),
            Token::Map(length) => self.visit_container(length, |map| visitor.visit_map(map)),
        }
    }

    accept_tokens!(deserialize_unit: |decoder.read_token, visitor| {
        Token::Null => visitor.visit_unit(),
    });
    accept_tokens!(deserialize_bool: |decoder.read_token, visitor| {
        Token::Bool(value) => visitor.visit_bool(value),
    });
    accept_tokens!(deserialize_u64: |decoder.read_integer_token, visitor| {
        Token::Unsigned(value) => visitor.visit_u64(value),
        Token::Signed(value) => visitor.visit_i64(value),
    });
    accept_tokens!(deserialize_u128: |decoder.read_integer_token, visitor| {
        Token::Unsigned(value) => visitor.visit_u64(value),
        Token::Signed(value) => visitor.visit_i64(value),
        Token::WideUnsigned(value) => visitor.visit_u128(value),
        Token::WideSigned(value) => visitor.visit_i128(value),
    });
    accept_tokens!(deserialize_f64: |decoder.read_token, visitor| {
        Token::Unsigned(value) => visitor.visit_u64(value),
        Token::Signed(value) => visitor.visit_i64(value),
        Token::Float(value) => visitor.visit_f64(value),
    });
    accept_tokens!(deserialize_str: |decoder.read_token, visitor| {
        Token::Text(value) => visitor.visit_borrowed_str(value),
    });
    accept_tokens!(deserialize_bytes: |decoder.read_token, visitor| {
        Token::Bytes(value) => visitor.visit_borrowed_bytes(value),
    });
    accept_tokens!(deserialize_seq: |decoder.read_token, visitor| {
        Token::Array(length) => decoder.visit_container(length, |array| visitor.visit_seq(array)),
    });
    accept_tokens!(deserialize_map: |decoder.read_token, visitor| {
        Token::Map(length) => decoder.visit_container(length, |map| visitor.visit_map(map)),
    });
    accept_tokens!(deserialize_enum(&str, &[&str]): |decoder.read_token, visitor| {
        Token::Text(variant) => visitor.visit_enum(de::value::BorrowedStrDeserializer::new(variant)),
        Token::Map(length) => decoder.visit_container(length, |map| {
            visitor.visit_enum(de::value::MapAccessDeserializer::new(map))
        }),
    });

    forward_methods!(deserialize_u64: deserialize_u8, deserialize_u16, deserialize_u32);
    forward_methods!(deserialize_u64: deserialize_i8, deserialize_i16, deserialize_i32, deserialize_i64);
    forward_methods!(deserialize_u128: deserialize_i128);
    forward_methods!(deserialize_f64: deserialize_f32);
    forward_methods!(deserialize_str: deserialize_char, deserialize_string, deserialize_identifier);
    forward_methods!(deserialize_bytes: deserialize_byte_buf);
    forward_methods!(deserialize_unit: deserialize_unit_struct(&str));
    forward_methods!(deserialize_seq: deserialize_tuple(usize), deserialize_tuple_struct(&str, usize));
    forward_methods!(deserialize_map: deserialize_struct(&str, &[&str]));
    forward_methods!(deserialize_any: deserialize_ignored_any);

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.skip_byte_if(NULL) { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The elements of an array, or the entries of a map.
struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    /// `None` until an indefinite container's break has been read.
    length: Option<usize>,
    read_count: usize,
    /// The input from the current key on, to name the field in an error.
    key_input: &'de [u8],
}

impl Elements<'_, '_> {
    /// Moves to the next element and returns whether there is one.
    fn begin_element(&mut self) -> bool {
        if self.length.is_none() && self.decoder.skip_byte_if(BREAK) {
            self.length = Some(self.read_count);
        }
        let has_element = self.length != Some(self.read_count);
        self.read_count += usize::from(has_element);
        has_element
    }

    fn check_end(&mut self) -> Result<()> {
        let expected = self.read_count;
        if self.begin_element() {
            return Err(CodecError::new(&format_args!("too many elements, expected {expected}")));
        }
        Ok(())
    }

    #[cold]
    fn locate_error(&self, error: CodecError) -> CodecError {
        match Decoder::new(self.key_input).read_token() {
            Ok(Token::Text(key)) => error.prepend_path(format_args!(".{key}")),
            Ok(Token::Unsigned(key)) => error.prepend_path(format_args!(".{key}")),
            _ => error.prepend_path(format_args!("[{}]", self.read_count - 1)),
        }
    }
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = CodecError;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.begin_element().then(|| de::MapAccess::next_value_seed(self, seed)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = CodecError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if !self.begin_element() {
            return Ok(None);
        }
        self.key_input = self.decoder.input;
        self.decoder.input_length_at_key = self.key_input.len();
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder).map_err(|error| self.locate_error(error))
    }
}
