//! Reads untrusted CBOR into serde's data model.

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet},
};

use cbor4ii::core::{
    major,
    marker::{BREAK, NULL},
};
use serde::de::{self, DeserializeSeed, Deserializer, Expected, Visitor};

use super::{
    CodecError, VERBATIM_TYPE_NAME,
    items::check_unique_keys,
    round_trip::{CheckRoundTrip, check_round_trip},
    token::Token,
};
use crate::{LocalName, limits::MAX_NESTING_DEPTH};

type Result<T> = std::result::Result<T, CodecError>;

/// Field names are short, and `str::from_utf8` checks short text one byte at a time.
#[allow(unsafe_code)]
#[inline(always)]
fn convert_ascii(bytes: &[u8]) -> Option<&str> {
    let bits = match bytes.last_chunk() {
        Some(last) => {
            let words = bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word));
            words.fold(u64::from_ne_bytes(*last), |bits, word| bits | word)
        }
        None => bytes.iter().fold(0, |bits, byte| bits | u64::from(*byte)),
    };
    // SAFETY: ASCII is valid UTF-8.
    (bits & 0x8080_8080_8080_8080 == 0).then(|| unsafe { str::from_utf8_unchecked(bytes) })
}

/// Whether `T` is the generic type `Instance` with any parameters. Serde's data model does not
/// distinguish a set from a sequence. The compiler evaluates this.
#[inline(always)]
pub(super) fn is_instance_of<T, Instance>(parameters: &str) -> bool {
    let name = type_name::<Instance>().as_bytes();
    type_name::<T>().as_bytes().starts_with(&name[..name.len() - parameters.len()])
}

pub(super) struct Decoder<'de> {
    input: &'de [u8],
    depth: usize,
    /// `input.len()` at the start of the latest map key.
    input_length_at_key: usize,
    /// Whether a map key was an enum. With `alias` or `other`, two such keys can name one variant.
    has_enum_key: bool,
    /// The value's slots, if input that the type would drop or round is an error.
    strict_slots: Option<&'de [LocalName]>,
    /// Set when a type may drop input unobserved. It is a pointer so that only the modules that
    /// have such a type link the function.
    round_trip_check: Option<CheckRoundTrip>,
}

impl<'de> Decoder<'de> {
    pub(super) fn new(input: &'de [u8]) -> Self {
        Self {
            input,
            depth: 0,
            input_length_at_key: 0,
            has_enum_key: false,
            strict_slots: None,
            round_trip_check: None,
        }
    }

    pub(super) fn new_strict(input: &'de [u8], slots: &'de [LocalName]) -> Self {
        Self { strict_slots: Some(slots), ..Self::new(input) }
    }

    pub(super) fn get_round_trip_check(&self) -> Option<CheckRoundTrip> {
        self.round_trip_check
    }

    /// `container` starts with the map or the set that has just been decoded.
    #[inline(never)]
    fn check_collection(&mut self, container: &[u8], is_map: bool) -> Result<()> {
        if let Some(slots) = self.strict_slots
            && (!check_unique_keys(container, is_map, slots)? || self.has_enum_key)
        {
            self.round_trip_check = Some(check_round_trip);
        }
        Ok(())
    }

    #[inline(never)]
    fn read_float_token(&mut self, is_f32: bool) -> Result<Token<'de>> {
        let token = self.read_token()?;
        if self.strict_slots.is_some() {
            token.check_float_conversion(is_f32)?;
        }
        Ok(token)
    }

    fn is_at_key(&self) -> bool {
        self.input.len() == self.input_length_at_key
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

    /// Reads an item's head if it is of `major_type` and definite, and returns its argument. Nearly
    /// all heads of a record are, and this costs a fraction of a [`Token`].
    #[inline(always)]
    fn read_head(&mut self, major_type: u8) -> Option<u64> {
        fn split_argument<const LENGTH: usize>(input: &[u8]) -> Option<(u64, &[u8])> {
            let (bytes, remainder) = input.split_first_chunk::<LENGTH>()?;
            Some((bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte)), remainder))
        }
        let (initial_byte, remainder) = self.input.split_first()?;
        let argument;
        (argument, self.input) = match initial_byte.wrapping_sub(major_type << 5) {
            short @ 0..24 => (short.into(), remainder),
            24 => split_argument::<1>(remainder)?,
            25 => split_argument::<2>(remainder)?,
            26 => split_argument::<4>(remainder)?,
            27 if major_type == major::UNSIGNED => split_argument::<8>(remainder)?,
            _ => return None,
        };
        Some(argument)
    }

    #[inline(always)]
    fn read_ascii(&mut self) -> Option<&'de str> {
        let mut decoder = Self::new(self.input);
        let length = decoder.read_head(major::STRING)? as usize;
        let text = convert_ascii(decoder.input.split_off(..length)?)?;
        self.input = decoder.input;
        Some(text)
    }

    #[inline(never)]
    fn read_text(&mut self, expected: &dyn Expected) -> Result<&'de str> {
        if let Some(text) = self.read_ascii() {
            return Ok(text);
        }
        match self.read_token()? {
            Token::Text(text) => Ok(text),
            token => Err(token.into_type_error(expected)),
        }
    }

    /// Reads the head of an array or a map.
    #[inline(never)]
    fn read_container(
        &mut self,
        major_type: u8,
        expected: &dyn Expected,
    ) -> Result<Elements<'_, 'de>> {
        if let Some(length) = self.read_head(major_type) {
            return self.begin_container(Some(length as usize));
        }
        match (major_type, self.read_token()?) {
            (major::ARRAY, Token::Array(length)) | (major::MAP, Token::Map(length)) => {
                self.begin_container(length)
            }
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
        let is_key = self.is_at_key();
        let parse_decimal = if self.strict_slots.is_some() {
            Token::from_canonical_decimal
        } else {
            Token::from_decimal
        };
        Ok(match self.read_token()? {
            token @ Token::Text(text) if is_key => parse_decimal(text).unwrap_or(token),
            token => token,
        })
    }

    fn begin_container(&mut self, length: Option<usize>) -> Result<Elements<'_, 'de>> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(CodecError::from_excess_nesting());
        }
        self.depth += 1;
        Ok(Elements {
            decoder: self,
            length,
            read_count: 0,
            key_input: &[],
            field_names: &[],
            entry_inputs: None,
        })
    }

    fn visit_item<V: Visitor<'de>>(&mut self, visitor: V) -> Result<V::Value> {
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
            Token::Array(length) => {
                self.begin_container(length)?.visit_all(|array| visitor.visit_seq(array))
            }
            Token::Map(length) => {
                self.begin_container(length)?.visit_all(|map| visitor.visit_map(map))
            }
        }
    }

    /// Never inlined, so that a module has one copy for each type, however many fields have it.
    #[inline(never)]
    fn read_value<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }
}

/// Defines `Deserializer` methods that accept the listed tokens only, which keeps the code that is
/// instantiated for each visitor small.
macro_rules! accept_tokens {
    ($method:ident$(($($ignored:ty),*))?: |$decoder:ident.$read:ident$(($argument:expr))?, $visitor:ident| { $($arms:tt)* }) => {
        fn $method<V: Visitor<'de>>(self, $($(_: $ignored,)*)? $visitor: V) -> Result<V::Value> {
            let $decoder = self;
            match $decoder.$read($($argument)?)? {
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

    /// Serde buffers values with this, and later drops their unknown fields unobserved.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.round_trip_check = Some(check_round_trip);
        self.visit_item(visitor)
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
        let container = self.input;
        let value = self
            .read_container(major::ARRAY, &visitor)?
            .visit_all(|array| visitor.visit_seq(array))?;
        if is_instance_of::<V::Value, BTreeSet<u8>>("u8>") {
            self.check_collection(container, false)?;
        }
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let container = self.input;
        let value =
            self.read_container(major::MAP, &visitor)?.visit_all(|map| visitor.visit_map(map))?;
        if is_instance_of::<V::Value, BTreeMap<u8, u8>>("u8, u8>") {
            self.check_collection(container, true)?;
        }
        Ok(value)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        field_names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.read_container(major::MAP, &visitor)?.visit_all(|map| {
            map.field_names = field_names;
            if let [_, content] = field_names {
                map.defer_first_entry(content);
            }
            visitor.visit_map(Fields(map))
        })
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if let Some(value) = self.read_head(major::UNSIGNED) {
            return visitor.visit_u64(value);
        }
        match self.read_integer_token()? {
            Token::Unsigned(value) => visitor.visit_u64(value),
            Token::Signed(value) => visitor.visit_i64(value),
            token => Err(token.into_type_error(&visitor)),
        }
    }

    accept_tokens!(deserialize_bool: |decoder.read_token, visitor| {
        Token::Bool(value) => visitor.visit_bool(value),
    });
    accept_tokens!(deserialize_u128: |decoder.read_integer_token, visitor| {
        Token::Unsigned(value) => visitor.visit_u64(value),
        Token::Signed(value) => visitor.visit_i64(value),
        Token::WideUnsigned(value) => visitor.visit_u128(value),
        Token::WideSigned(value) => visitor.visit_i128(value),
    });
    accept_tokens!(deserialize_f32: |decoder.read_float_token(true), visitor| {
        Token::Unsigned(value) => visitor.visit_u64(value),
        Token::Signed(value) => visitor.visit_i64(value),
        Token::Float(value) => visitor.visit_f64(value),
    });
    accept_tokens!(deserialize_f64: |decoder.read_float_token(false), visitor| {
        Token::Unsigned(value) => visitor.visit_u64(value),
        Token::Signed(value) => visitor.visit_i64(value),
        Token::Float(value) => visitor.visit_f64(value),
    });
    accept_tokens!(deserialize_bytes: |decoder.read_token, visitor| {
        Token::Bytes(value) => visitor.visit_borrowed_bytes(value),
    });

    forward_methods!(deserialize_u64: deserialize_u8, deserialize_u16, deserialize_u32);
    forward_methods!(deserialize_u64: deserialize_i8, deserialize_i16, deserialize_i32, deserialize_i64);
    forward_methods!(deserialize_u128: deserialize_i128);
    forward_methods!(deserialize_str: deserialize_char, deserialize_string, deserialize_identifier);
    forward_methods!(deserialize_bytes: deserialize_byte_buf);
    forward_methods!(deserialize_unit: deserialize_unit_struct(&str));
    forward_methods!(deserialize_seq: deserialize_tuple(usize), deserialize_tuple_struct(&str, usize));

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.has_enum_key |= self.is_at_key();
        match self.read_token()? {
            Token::Text(variant) => {
                visitor.visit_enum(de::value::BorrowedStrDeserializer::new(variant))
            }
            Token::Map(length) => self
                .begin_container(length)?
                .visit_all(|map| visitor.visit_enum(de::value::MapAccessDeserializer::new(map))),
            token => Err(token.into_type_error(&visitor)),
        }
    }

    /// A struct's visitor calls this for the value of an unknown field.
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.strict_slots.is_some() && self.input.first() != Some(&NULL) {
            return Err(CodecError::from_unknown_field());
        }
        self.visit_item(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.skip_byte_if(NULL) { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    #[inline(always)]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value> {
        if name == VERBATIM_TYPE_NAME {
            self.visit_item(visitor)
        } else {
            visitor.visit_newtype_struct(self)
        }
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
    /// A struct's fields, to list them in an error.
    field_names: &'static [&'static str],
    /// If two entries are visited in reverse: the input at each of them, and after both.
    entry_inputs: Option<[&'de [u8]; 3]>,
}

impl<'de> Elements<'_, 'de> {
    /// Moves to the next element and returns whether there is one.
    fn begin_element(&mut self) -> bool {
        if self.length.is_none() && self.decoder.skip_byte_if(BREAK) {
            self.length = Some(self.read_count);
        }
        let has_element = self.length != Some(self.read_count);
        self.read_count += usize::from(has_element);
        has_element
    }

    /// Runs `visit`, and checks that it consumed every element.
    fn visit_all<T>(&mut self, visit: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let value = visit(self)?;
        self.decoder.depth -= 1;
        if self.length != Some(self.read_count) {
            self.check_end()?;
        }
        Ok(value)
    }

    #[inline(never)]
    fn check_end(&mut self) -> Result<()> {
        let expected = self.read_count;
        if self.begin_element() {
            return Err(CodecError::new(&format_args!("too many elements, expected {expected}")));
        }
        Ok(())
    }

    /// Like `begin_element`, for an entry of a map.
    #[inline]
    fn begin_entry(&mut self) -> bool {
        let has_entry = self.begin_element();
        if has_entry {
            self.key_input = self.decoder.input;
            self.decoder.input_length_at_key = self.key_input.len();
        }
        has_entry
    }

    /// Reverses a map of two entries if its first key is `content`. Serde buffers the content of an
    /// adjacently tagged enum that precedes the tag, and its buffer has no 128-bit integers.
    #[inline(never)]
    fn defer_first_entry(&mut self, content: &str) {
        let first = self.decoder.input;
        let mut lookahead = Decoder { depth: self.decoder.depth, ..Decoder::new(first) };
        if self.decoder.strict_slots.is_none()
            || lookahead.read_text(&"field identifier").ok() != Some(content)
        {
            return;
        }
        let mut skip_item = || lookahead.visit_item(de::IgnoredAny).ok().map(|_| lookahead.input);
        if let [Some(second), Some(_), Some(end)] = [skip_item(), skip_item(), skip_item()]
            && self.length.map_or(end.first() == Some(&BREAK), |length| length == 2)
        {
            self.entry_inputs = Some([second, first, end]);
        }
    }

    #[inline(never)]
    fn read_field_name(&mut self) -> Result<Option<&'de str>> {
        if let Some(inputs) = &self.entry_inputs {
            self.decoder.input = inputs[self.read_count];
            self.entry_inputs.take_if(|_| self.read_count == 2);
        }
        if !self.begin_entry() {
            return Ok(None);
        }
        match self.decoder.read_ascii() {
            None => self.decoder.read_text(&"field identifier").map(Some),
            name => Ok(name),
        }
    }

    #[cold]
    #[inline(never)]
    fn locate_error(&self, error: CodecError) -> CodecError {
        error.add_field_names(self.field_names).prepend_entry(self.key_input, self.read_count - 1)
    }
}

/// The entries of a struct. Calls are costly in a guest, so reading a key takes one.
struct Fields<'a, 'b, 'de>(&'a mut Elements<'b, 'de>);

impl<'de> de::MapAccess<'de> for Fields<'_, '_, 'de> {
    type Error = CodecError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let name = self.0.read_field_name()?.map(de::value::BorrowedStrDeserializer::new);
        name.map(|name| seed.deserialize(name)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.0.next_value_seed(seed)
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
        self.begin_entry().then(|| seed.deserialize(&mut *self.decoder)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.decoder.read_value(seed).map_err(|error| self.locate_error(error))
    }
}
