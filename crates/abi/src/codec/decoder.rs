//! Reads untrusted CBOR into serde's data model. Time and memory are linear in the input.

use cbor4ii::core::{
    major,
    marker::{BREAK, NULL},
};
use serde::de::{self, DeserializeSeed, Deserializer, Expected, Visitor};

use super::{CodecError, token::Token};
use crate::limits::MAX_NESTING_DEPTH;

type Result<T> = std::result::Result<T, CodecError>;

const MAX_SHORT_ARGUMENT: u8 = 23;

/// Field names are short, and `str::from_utf8` checks short text one byte at a time.
#[allow(unsafe_code)]
fn convert_ascii(bytes: &[u8]) -> Option<&str> {
    // SAFETY: ASCII is valid UTF-8.
    bytes.is_ascii().then(|| unsafe { str::from_utf8_unchecked(bytes) })
}

pub(super) struct Decoder<'de> {
    input: &'de [u8],
    depth: usize,
    /// `input.len()` at the start of the latest map key.
    input_length_at_key: usize,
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

    fn skip_byte_if(&mut self, expected: u8) -> bool {
        let remainder = self.input.strip_prefix(&[expected]);
        self.input = remainder.unwrap_or(self.input);
        remainder.is_some()
    }

    fn read_token(&mut self) -> Result<Token<'de>> {
        Token::read(&mut self.input)
    }

    /// Reads an item's head if it is of `major_type` and one byte long, and returns its argument.
    /// Nearly all heads of a record are, and this costs a fraction of a [`Token`].
    #[inline]
    fn read_short_head(&mut self, major_type: u8) -> Option<usize> {
        let (initial_byte, remainder) = self.input.split_first()?;
        let argument = initial_byte.wrapping_sub(major_type << 5);
        if argument > MAX_SHORT_ARGUMENT {
            return None;
        }
        self.input = remainder;
        Some(argument.into())
    }

    #[inline(never)]
    fn read_text(&mut self, expected: &dyn Expected) -> Result<&'de str> {
        let input = self.input;
        if let Some(length) = self.read_short_head(major::STRING)
            && let Some(text) = self.input.split_off(..length).and_then(convert_ascii)
        {
            return Ok(text);
        }
        self.input = input;
        match self.read_token()? {
            Token::Text(text) => Ok(text),
            token => Err(token.into_type_error(expected)),
        }
    }

    /// Reads the head of an array or a map.
    #[inline(never)]
    fn read_length(&mut self, major_type: u8, expected: &dyn Expected) -> Result<Option<usize>> {
        if let Some(length) = self.read_short_head(major_type) {
            return Ok(Some(length));
        }
        match (major_type, self.read_token()?) {
            (major::ARRAY, Token::Array(length)) | (major::MAP, Token::Map(length)) => Ok(length),
            (_, token) => Err(token.into_type_error(expected)),
        }
    }

    /// The error for an item that is not `expected`.
    #[cold]
    fn read_type_error(&mut self, expected: &dyn Expected) -> CodecError {
        self.read_token().map_or_else(|error| error, |token| token.into_type_error(expected))
    }

    /// Like `read_token`, but parses a map key in decimal text: JSON has no integer keys.
    #[inline(never)]
    fn read_integer_token(&mut self) -> Result<Token<'de>> {
        if let Some(integer) = self.read_short_head(major::UNSIGNED) {
            return Ok(Token::Unsigned(integer as u64));
        }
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

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.skip_byte_if(NULL) {
            visitor.visit_unit()
        } else {
            Err(self.read_type_error(&visitor))
        }
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let text = self.read_text(&visitor)?;
        visitor.visit_borrowed_str(text)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let length = self.read_length(major::ARRAY, &visitor)?;
        self.visit_container(length, |array| visitor.visit_seq(array))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let length = self.read_length(major::MAP, &visitor)?;
        self.visit_container(length, |map| visitor.visit_map(map))
    }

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
    accept_tokens!(deserialize_bytes: |decoder.read_token, visitor| {
        Token::Bytes(value) => visitor.visit_borrowed_bytes(value),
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
