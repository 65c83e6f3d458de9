//! Splits a body into its items, and compares map keys and set elements. The body has already been
//! decoded or encoded, so this skips the checks that make up most of a [`Token`]'s cost.

use cbor4ii::core::{
    major,
    marker::{BREAK, NULL, START},
};

use super::{CodecError, token::Token};
use crate::LocalName;

/// Reads an item's major type and argument. An indefinite container has no argument.
#[inline(always)]
fn read_head(input: &mut &[u8]) -> Option<(u8, Option<u64>)> {
    let initial_byte = *input.split_off_first()?;
    let argument = match initial_byte & 0x1f {
        short @ 0..24 => Some(short.into()),
        START => None,
        size => {
            let bytes = input.split_off(..1 << (size - 24))?;
            Some(bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte)))
        }
    };
    Some((initial_byte >> 5, argument))
}

/// The items in an array or a map, where a map's keys and values alternate. Each is a subslice of
/// the body.
#[derive(Clone)]
pub(super) struct Children<'a> {
    input: &'a [u8],
    /// `None` if the container is indefinite.
    remaining_count: Option<u64>,
}

impl<'a> Children<'a> {
    /// `input` starts with an item. The content of a bignum counts as its child.
    #[inline(always)]
    pub(super) fn new(mut input: &'a [u8]) -> Self {
        let remaining_count = match read_head(&mut input) {
            Some((major::ARRAY, length)) => length,
            Some((major::MAP, length)) => length.map(|length| 2 * length),
            Some((major::TAG, _)) => Some(1),
            Some((major::BYTES | major::STRING, Some(length))) => {
                input = &input[length as usize..];
                Some(0)
            }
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
        while children.remaining_count != Some(0) && children.next().is_some() {}
        let break_length = usize::from(children.remaining_count.is_none());
        self.input.split_off(..self.input.len() - children.input.len() + break_length)
    }
}

/// A map key or a set element. Encodings of one scalar or one reference are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key<'a> {
    Signed(i64),
    Unsigned(u64),
    Text(&'a [u8]),
    Bytes(&'a [u8]),
    Name(&'a LocalName),
    /// An item's encoding. Unequal encodings may decode as equal values. This sorts last.
    Other(&'a [u8]),
}

impl<'a> Key<'a> {
    pub(super) fn new(item: &'a [u8], slots: &'a [LocalName]) -> Self {
        let mut content = item;
        match (read_head(&mut content), content.first()) {
            (Some((major::UNSIGNED, Some(integer))), _) => Self::Unsigned(integer),
            (Some((major::STRING, _)), Some(b'-' | b'0'..=b'9')) => {
                let token = str::from_utf8(content).ok().and_then(Token::from_canonical_decimal);
                token.map_or(Self::Text(content), |token| Self::from_integer(token, item))
            }
            (Some((major::STRING, _)), _) => Self::Text(content),
            (Some((major::BYTES, _)), _) => Self::Bytes(content),
            (Some((major::MAP, _)), Some(&NULL)) => match read_head(&mut &content[1..]) {
                Some((major::UNSIGNED, Some(index))) if index < slots.len() as u64 => {
                    Self::Name(&slots[index as usize])
                }
                _ => Self::Other(item),
            },
            _ => Self::from_integer(Token::read(&mut { item }).unwrap_or(Token::Null), item),
        }
    }

    fn from_integer(token: Token<'_>, item: &'a [u8]) -> Self {
        match token {
            Token::Signed(integer) => Self::Signed(integer),
            Token::Unsigned(integer) => Self::Unsigned(integer),
            _ => Self::Other(item),
        }
    }
}

/// The number of items in `item`, at any depth, that have the encoding of one of `slots`.
#[cold]
pub(super) fn count_names(item: &[u8], slots: &[LocalName]) -> usize {
    let children = Children::new(item);
    match Key::new(item, slots) {
        Key::Name(_) if children.clone().count() == 2 => 1,
        _ => children.map(|child| count_names(child, slots)).sum(),
    }
}

fn iter_keys(container: &[u8], is_map: bool) -> impl Iterator<Item = &[u8]> {
    let mut children = Children::new(container);
    std::iter::from_fn(
        move || if is_map { Some(children.read_entry()?.0) } else { children.next() },
    )
}

/// The keys of a map or the elements of a set, each with its index. Fails if two are equal.
pub(super) fn sort_keys<'a>(
    container: &'a [u8],
    is_map: bool,
    slots: &'a [LocalName],
) -> Result<Vec<(Key<'a>, usize)>, CodecError> {
    let mut keys: Vec<_> =
        iter_keys(container, is_map).map(|item| Key::new(item, slots)).zip(0..).collect();
    keys.sort_unstable();
    let Some(&[_, (_, index)]) = keys.array_windows().find(|[left, right]| left.0 == right.0)
    else {
        return Ok(keys);
    };
    let key = iter_keys(container, is_map).nth(index).filter(|_| is_map);
    Err(CodecError::from_duplicate(is_map).prepend_entry(key.unwrap_or_default(), index))
}

/// Fails if two keys of a map, or two elements of a set, have the same [`Key`]. Otherwise returns
/// whether that proves them distinct.
#[inline(never)]
pub(super) fn check_unique_keys(
    container: &[u8],
    is_map: bool,
    slots: &[LocalName],
) -> Result<bool, CodecError> {
    let mut keys = iter_keys(container, is_map).map(|item| Key::new(item, slots));
    let Some(mut greatest) = keys.next() else { return Ok(true) };
    let mut has_several_keys = false;
    // A Rust caller sends the keys in order, so this allocates nothing for it.
    for key in keys {
        has_several_keys = true;
        if key <= greatest {
            greatest = sort_keys(container, is_map, slots)?.last().map_or(key, |last| last.0);
            break;
        }
        greatest = key;
    }
    Ok(!(has_several_keys && matches!(greatest, Key::Other(_))))
}
