//! Splits a well-formed body into its items, and compares map keys and set elements.

use std::collections::BTreeMap;

use cbor4ii::core::marker::{BREAK, NULL};

use super::{CodecError, token::Token};
use crate::LocalName;

/// The items in an array or a map, where a map's keys and values alternate. Each is a subslice of
/// the body. A scalar has none.
#[derive(Clone)]
pub(super) struct Children<'a> {
    input: &'a [u8],
    /// `None` if the container is indefinite.
    remaining_count: Option<usize>,
}

impl<'a> Children<'a> {
    /// `input` starts with an item that has been decoded or encoded.
    pub(super) fn new(mut input: &'a [u8]) -> Self {
        let remaining_count = match Token::read(&mut input) {
            Ok(Token::Array(length)) => length,
            Ok(Token::Map(length)) => length.map(|length| 2 * length),
            _ => Some(0),
        };
        Self { input, remaining_count }
    }

    pub(super) fn read_entry(&mut self) -> Option<(&'a [u8], &'a [u8])> {
        self.next().zip(self.next())
    }
}

impl<'a> Iterator for Children<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        match &mut self.remaining_count {
            Some(count) => *count = count.checked_sub(1)?,
            None if *self.input.first()? == BREAK => return None,
            None => {}
        }
        let mut children = Self::new(self.input);
        while children.next().is_some() {}
        let break_length = usize::from(children.remaining_count.is_none());
        self.input.split_off(..self.input.len() - children.input.len() + break_length)
    }
}

/// A map key or a set element. Encodings of one scalar or one reference are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key<'a> {
    Signed(i128),
    Unsigned(u128),
    Text(&'a str),
    Bytes(&'a [u8]),
    Name(LocalName),
    /// An item's encoding. Unequal encodings may decode as equal values.
    Other(&'a [u8]),
}

impl<'a> Key<'a> {
    pub(super) fn new(item: &'a [u8], slots: &[LocalName]) -> Self {
        let mut content = item;
        let token = match Token::read(&mut content).unwrap_or(Token::Null) {
            token @ Token::Text(text) => Token::from_canonical_decimal(text).unwrap_or(token),
            token => token,
        };
        match token {
            Token::Signed(integer) => Self::Signed(integer.into()),
            Token::WideSigned(integer) => Self::Signed(integer),
            Token::Unsigned(integer) => Self::Unsigned(integer.into()),
            Token::WideUnsigned(integer) => Self::Unsigned(integer),
            Token::Text(text) => Self::Text(text),
            Token::Bytes(bytes) => Self::Bytes(bytes),
            Token::Map(_) => read_name(content, slots).map_or(Self::Other(item), Self::Name),
            _ => Self::Other(item),
        }
    }
}

/// `content` is what follows the head of a map.
fn read_name(content: &[u8], slots: &[LocalName]) -> Option<LocalName> {
    let Ok(Token::Unsigned(index)) = Token::read(&mut content.strip_prefix(&[NULL])?) else {
        return None;
    };
    slots.get(usize::try_from(index).ok()?).copied()
}

/// The values of a map by key, or the elements of a set. Fails if two have the same [`Key`].
pub(super) fn index_entries<'a>(
    container: &'a [u8],
    is_map: bool,
    slots: &[LocalName],
) -> Result<BTreeMap<Key<'a>, &'a [u8]>, CodecError> {
    let (mut children, mut entries) = (Children::new(container), BTreeMap::new());
    while let Some(key) = children.next() {
        let (index, value) = (entries.len(), if is_map { children.next() } else { None });
        if entries.insert(Key::new(key, slots), value.unwrap_or(key)).is_some() {
            let key = if is_map { key } else { &[] };
            return Err(CodecError::from_duplicate(is_map).prepend_entry(key, index));
        }
    }
    Ok(entries)
}

/// Fails if two keys of a map, or two elements of a set, have the same [`Key`]. Otherwise returns
/// whether that proves them distinct.
#[inline(never)]
pub(super) fn check_unique_keys(
    container: &[u8],
    is_map: bool,
    slots: &[LocalName],
) -> Result<bool, CodecError> {
    let (mut is_sorted, mut is_conclusive, mut previous) = (true, true, None);
    for item in Children::new(container).step_by(1 + usize::from(is_map)) {
        let key = Some(Key::new(item, slots));
        is_conclusive &= previous.is_none() || !matches!(key, Some(Key::Other(_)));
        is_conclusive &= !matches!(previous, Some(Key::Other(_)));
        is_sorted &= previous < key;
        previous = key;
    }
    if !is_sorted {
        index_entries(container, is_map, slots)?;
    }
    Ok(is_conclusive)
}
