//! The encoding of collection keys.

use serde_bytes::ByteBuf;
use vatwork_abi::{LocalName, ModuleHash, NameKind, codec::Slot, layout::TypeIndex};

use crate::{
    AnyRef, Data, Reference,
    layout::{KeyLayout, LayoutCollector, ScalarKey, Shape},
};

/// A type that can index a `Map` or a `Set`. Implement it with `#[data(key)]`.
///
/// Entries are ordered by their encoded keys, and no encoded key may be a prefix of another.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a collection key",
    note = "add #[data(key)] to its definition"
)]
pub trait Key: Data + KeyLayout {
    fn write_key(&self, writer: &mut KeyWriter);

    /// Consumes what `write_key` wrote.
    fn read_key(input: &mut &[u8]) -> Self;
}

/// An encoded key.
#[derive(Default)]
pub struct KeyWriter {
    pub(super) bytes: Vec<u8>,
    /// The references in the key. The entry retains them, which keeps their names stable.
    pub(super) references: Vec<Slot>,
}

pub(super) fn encode_key(key: &impl Key) -> KeyWriter {
    let mut writer = KeyWriter { bytes: Vec::with_capacity(32), references: Vec::new() };
    key.write_key(&mut writer);
    writer
}

/// The least byte string above `key` that does not extend it, or `None` if there is none.
pub(super) fn find_successor(mut key: Vec<u8>) -> Option<Vec<u8>> {
    let index = key.iter().rposition(|&byte| byte != u8::MAX)?;
    key[index] += 1;
    key.truncate(index + 1);
    Some(key)
}

fn read_array<const LENGTH: usize>(input: &mut &[u8]) -> [u8; LENGTH] {
    let bytes;
    (bytes, *input) = input.split_first_chunk().expect("a stored key does not match the key type");
    *bytes
}

/// Big-endian, with the sign bit inverted.
macro_rules! implement_integer_key {
    ($($integer:ty),*) => {$(
        impl ScalarKey for $integer {}

        impl Key for $integer {
            fn write_key(&self, writer: &mut KeyWriter) {
                writer.bytes.extend_from_slice(&(self ^ Self::MIN).to_be_bytes());
            }

            fn read_key(input: &mut &[u8]) -> Self {
                Self::from_be_bytes(read_array(input)) ^ Self::MIN
            }
        }
    )*};
}

implement_integer_key!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);

impl ScalarKey for bool {}

impl Key for bool {
    fn write_key(&self, writer: &mut KeyWriter) {
        u8::from(*self).write_key(writer);
    }

    fn read_key(input: &mut &[u8]) -> Self {
        u8::read_key(input) != 0
    }
}

/// A zero byte is written as `00 01`, and `00 00` ends the string.
fn write_escaped(bytes: &[u8], writer: &mut KeyWriter) {
    writer.bytes.reserve(bytes.len() + 2);
    for &byte in bytes {
        writer.bytes.push(byte);
        if byte == 0 {
            writer.bytes.push(1);
        }
    }
    writer.bytes.extend_from_slice(&[0, 0]);
}

fn read_escaped(input: &mut &[u8]) -> Vec<u8> {
    let read_byte = || Some(u8::read_key(input)).filter(|&byte| byte != 0 || bool::read_key(input));
    std::iter::from_fn(read_byte).collect()
}

impl ScalarKey for String {}

impl Key for String {
    fn write_key(&self, writer: &mut KeyWriter) {
        write_escaped(self.as_bytes(), writer);
    }

    fn read_key(input: &mut &[u8]) -> Self {
        Self::from_utf8(read_escaped(input)).unwrap_or_else(|_| panic!("a stored key is not UTF-8"))
    }
}

impl ScalarKey for ByteBuf {}

impl Key for ByteBuf {
    fn write_key(&self, writer: &mut KeyWriter) {
        write_escaped(self, writer);
    }

    fn read_key(input: &mut &[u8]) -> Self {
        read_escaped(input).into()
    }
}

impl ScalarKey for ModuleHash {}

impl Key for ModuleHash {
    fn write_key(&self, writer: &mut KeyWriter) {
        writer.bytes.extend_from_slice(&self.0);
    }

    fn read_key(input: &mut &[u8]) -> Self {
        Self(read_array(input))
    }
}

impl ScalarKey for AnyRef {}

impl Key for AnyRef {
    fn write_key(&self, writer: &mut KeyWriter) {
        let name = self.get_local_name();
        assert!(name.kind == NameKind::Object, "the result of pipeline() cannot be a key");
        (name.epoch, name.counter).write_key(writer);
        writer.references.push(Slot(name));
    }

    fn read_key(input: &mut &[u8]) -> Self {
        let (epoch, counter) = Key::read_key(input);
        Self::from_name(LocalName { kind: NameKind::Object, epoch, counter })
    }
}

macro_rules! implement_tuple_key {
    ($($index:tt: $element:ident),+) => {
        impl<$($element: Key),+> KeyLayout for ($($element),+) {
            fn describe_key(collector: &mut LayoutCollector) -> TypeIndex {
                collector.describe_shape(&Shape::Tuple(&[$($element::describe_key),+]))
            }
        }

        impl<$($element: Key),+> Key for ($($element),+) {
            fn write_key(&self, writer: &mut KeyWriter) {
                $(self.$index.write_key(writer);)+
            }

            fn read_key(input: &mut &[u8]) -> Self {
                ($($element::read_key(input)),+)
            }
        }
    };
}

implement_tuple_key!(0: A, 1: B);
implement_tuple_key!(0: A, 1: B, 2: C);
implement_tuple_key!(0: A, 1: B, 2: C, 3: D);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_preserves_order_and_successor_skips_no_key() {
        let texts = ["", "\0", "\0\0", "\0\u{1}", "\u{1}", "a", "a\0", "ab", "é"];
        let integers = [i16::MIN, -256, -1, 0, 255, 256, i16::MAX];
        let keys = texts.map(|text| integers.map(|integer| (text.to_owned(), integer))).concat();
        assert!(keys.is_sorted());
        for pair in keys.windows(2) {
            let (lower, upper) = (encode_key(&pair[0]).bytes, encode_key(&pair[1]).bytes);
            assert_eq!(<(String, i16)>::read_key(&mut &lower[..]), pair[0]);
            let successor = find_successor(lower.clone()).unwrap();
            assert!(lower < successor && successor <= upper, "{pair:?}");
        }
        assert_eq!(find_successor(encode_key(&u64::MAX).bytes), None);
    }
}
